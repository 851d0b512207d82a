"""Times the web page in headless Chromium, from an action until its result is shown."""

import json
import os
import re
import subprocess
import time
import urllib.request
from typing import Any

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]
AWAIT_TEXT = """const [wanted, done] = arguments;
  const look = () =>
    document.getElementById('view')?.textContent.includes(wanted) ? done() : setTimeout(look, 2);
  look();"""
RUN = """const text = document.getElementById('sql');
  text.value = arguments[0];
  text.dispatchEvent(new Event('input'));
  text.dispatchEvent(new KeyboardEvent('keydown', { key: 'Enter', ctrlKey: true }));"""
# Each statement, and what the page shows once it has ended.
STATEMENTS = {
    "small": ("SELECT day % 3, count(*) FROM s.small GROUP BY 1", "3 rows."),
    "insert": ("INSERT INTO s.loaded VALUES ('Lima', {})", "INSERT: 1 row."),
    "large": ("SELECT city, count(*) FROM s.large GROUP BY 1", "997 rows."),
}


def post(url: str, body: object) -> Any:
    with HTTP.open(urllib.request.Request(url, json.dumps(body).encode()), timeout=60) as reply:
        return json.load(reply)["value"]


def time_page(link: str, job: str, millis: dict[str, list[float]]) -> None:
    with subprocess.Popen(
        ["chromedriver", "--port=0"], stdout=subprocess.PIPE, text=True
    ) as driver:
        try:
            lines = (re.search(r"successfully on port (\d+)", line) for line in driver.stdout or [])
            url = f"http://127.0.0.1:{next(filter(None, lines))[1]}/session"
            wanted = {"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": FLAGS}}}}
            url += "/" + post(url, wanted)["sessionId"]
            try:
                browse(url, link, job, millis)
            finally:
                HTTP.open(urllib.request.Request(url, method="DELETE"), timeout=60).close()
        finally:
            driver.terminate()


def browse(session: str, link: str, job: str, millis: dict[str, list[float]]) -> None:
    def step(name: str, action: str, body: object, shown: str) -> None:
        began = time.monotonic()
        post(session + action, body)
        post(session + "/execute/async", {"script": AWAIT_TEXT, "args": [shown]})
        millis[name].append(1000 * (time.monotonic() - began))

    views = {
        "jobs": ("", job),
        "job": ("&job=" + job, "from-python"),
        "tables": ("&view=tables", "loaded"),
        "editor": ("&view=sql", "One statement"),
    }
    for _ in range(3):
        for name, (fragment, shown) in views.items():
            post(session + "/url", {"url": "about:blank"})
            step(name, "/url", {"url": link + fragment}, shown)
    for number in range(3):
        for name, (statement, shown) in STATEMENTS.items():
            step(name, "/execute/sync", {"script": RUN, "args": [statement.format(number)]}, shown)
