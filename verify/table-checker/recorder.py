"""Sends statements, and records what comes back. It judges nothing."""

import argparse
import itertools
import json
import random
import re
import signal
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

import model
from model import Fields
from relays import now
from rig import Cluster, path_of
from statements import numbers

# With these words a command says that it does not know the outcome.
UNKNOWN = re.compile(
    "may have been accepted|may still|no scheduler|does not answer|answered HTTP 5|there is no job|accept-loss|gone back|is older"
)
TEAM = ["ana", "bo", "cy"]


class Recorder:
    def __init__(self, cluster: Cluster, given: argparse.Namespace) -> None:
        self.c, self.given, self.events = cluster, given, []
        self.stop, self.jobs, self.shaky = threading.Event(), [], False

    def note(self, kind: str, start: float, **more: Any) -> Fields:
        event = dict(kind=kind, start=start, end=now(), **more)
        self.events.append(event)
        return event

    def thread(self, work: Callable[..., object], *arguments: Any) -> threading.Thread:
        def guarded() -> None:
            try:
                work(*arguments)
            except Exception:
                if not self.c.closed:
                    self.note("error", now(), text=traceback.format_exc()[-900:])

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def loop(self, name: str, step: Callable[..., object], *arguments: Any) -> threading.Thread:
        def work() -> None:
            r = random.Random(f"{self.given.seed} {name}")
            while not self.stop.is_set():
                step(r, *arguments)

        return self.thread(work)

    # Two ways to send a statement. Each gives an outcome: ok, failed or unknown.

    def by_gateway(
        self,
        r: random.Random,
        user: str,
        text: str,
        key: str | None = None,
        deadline: str | None = None,
        cancel: int | None = None,
        leave: int | None = None,
    ) -> Fields:
        """Trino's protocol behind a balancer with no sticky sessions, on a network that loses replies and delivers requests late."""
        c, path, rows, seen, end = self.c, None, [], {}, now() + 150

        def late(route: str, wait: float, gateway: str) -> None:
            return (time.sleep(wait), c.http(gateway, "GET", route, user))

        for step in itertools.count():
            while True:
                if now() > end or c.closed or (leave is not None and step > leave):
                    return dict(
                        seen, outcome="unknown", why="left" if now() < end else "no end in 150 s"
                    )
                gateway = r.choice(c.gateways)
                if path and self.shaky and r.random() < 0.05:
                    self.thread(late, path, r.choice([0, 0, 0.3, 2, 6, 15]), r.choice(c.gateways))
                code, reply, headers = (
                    c.http(gateway, "GET", path, user)
                    if path
                    else c.post(gateway, user, text, key=key, deadline=deadline)
                )
                if code == 200 and not (self.shaky and r.random() < 0.03):
                    break
                if code not in (0, 200, 503):
                    return dict(seen, outcome="unknown", why=f"HTTP {code} {reply}", odd=True)
                time.sleep(0.1)
            rows += reply.get("data", [])
            if "#job=" in reply["infoUri"] and seen.get("job") != (
                job := reply["infoUri"].split("#job=")[1]
            ):
                seen["job"] = job
                self.jobs.append(job)
            if "error" in reply:
                name = reply["error"]["errorName"]
                return dict(
                    seen,
                    outcome="unknown" if name == "ABANDONED_QUERY" else "failed",
                    why=f"{name}: {reply['error']['message'][:500]}",
                )
            if "nextUri" not in reply:
                if "updateType" not in reply:
                    return dict(seen, outcome="ok", rows=rows, width=len(reply["columns"]))
                return dict(
                    seen,
                    outcome="ok",
                    count=reply.get("updateCount"),
                    by=headers.get("X-Mayfly-Job") or None,
                    repeat=headers.get("X-Mayfly-Repeat") == "true",
                )
            path = path_of(reply["nextUri"])
            if step == cancel:
                self.thread(
                    lambda route, wait, gateway: (
                        time.sleep(wait),
                        c.http(gateway, "DELETE", route, user),
                    ),
                    path,
                    r.random() * 0.6,
                    r.choice(c.gateways),
                )

    def by_command(
        self,
        user: str,
        *words: object,
        interrupt: tuple[float, int] | None = None,
        query: bool = False,
    ) -> Fields:
        code, out, err = self.c.cli(user, *words, interrupt=interrupt)
        why = err[err.rfind("mayfly: ") :].strip() if "mayfly: " in err else err.strip()
        if code == 0 and query:
            return dict(
                outcome="ok",
                rows=[
                    [
                        None if not v else int(v) if v.lstrip("-").isdigit() else v
                        for v in line.split(",")
                    ]
                    for line in out.split()[1:]
                ],
                width=out.split()[0].count(",") + 1,
            )
        if code == 0 and user == "cy":
            count = re.search(r": ([\d,]+) row", out)
            return dict(
                outcome="ok",
                count=count and int(count[1].replace(",", "")),
                repeat="already committed" in err,
            )
        said = json.loads(out) if code in (0, 1) and out.startswith("{") else {}
        if "state" in said:
            self.jobs.append(said["id"])
            commit = said.get("commit") or {}
            if said["state"] == "SUCCEEDED":
                return dict(
                    outcome="ok",
                    job=said["id"],
                    count=commit.get("rows"),
                    by=commit.get("job"),
                    repeat=bool(said.get("repeat")) or commit.get("outcome") == "REPEAT",
                )
            return dict(
                outcome="failed" if code else "unknown",
                job=said["id"],
                why=why if code else "detached",
            )
        if code == 0:
            return dict(
                outcome="ok", count=said.get("rows"), by=said.get("job"), repeat=said.get("repeat")
            )
        stopped = interrupt and interrupt[1] != signal.SIGSTOP
        return dict(
            outcome="failed"
            if code == 1 and not stopped and not UNKNOWN.search(why)
            else "unknown",
            why=why if code == 1 else f"exit {code}",
        )

    def write(
        self,
        r: random.Random,
        s: Fields,
        user: str | None = None,
        via: str = "gateway",
        detach: bool = False,
        **options: Any,
    ) -> Fields:
        """One send of a statement, a transaction or a keyed file. Its number is in a comment, so that the access log shows whose each job is."""
        user, tag = "ana" if s["op"] == "refresh" else user or r.choice(TEAM), next(numbers)
        user = "admin" if any(step.get("right") == "guests" for step in model.steps(s)) else user
        if s["op"] == "txn" or detach:
            via, user = "command", user if user != "cy" else "bo"
        text = f"/* send {tag} */ " + model.sql(s)
        event = self.note(
            "write",
            now(),
            tag=tag,
            s=s,
            user=user,
            via=via,
            options=options,
            outcome="unknown",
            why="still open",
        )
        event["end"], key = 1e18, s.get("key")
        if via == "gateway":
            result = self.by_gateway(
                r, user, text + " " * 3000 * (r.random() < 0.1), key, **options
            )
        else:
            result = self.by_command(
                user,
                "sql",
                text,
                "--schema",
                "s",
                "--dialect",
                "trino",
                "--time-zone",
                "UTC",
                *["--json"] * (user != "cy"),
                *["--key", key] * bool(key),
                *["--detach"] * detach,
                *["--deadline", options.get("deadline")] * ("deadline" in options),
                interrupt=options.get("interrupt"),
            )
        event.update({"why": "", **result}, end=now())
        return event

    def follow(
        self, first: Fields, verb: str, *more: Any, interrupt: tuple[float, int] | None = None
    ) -> Fields:
        event = self.note(
            "follow",
            now(),
            tag=first["tag"],
            verb=verb,
            outcome="unknown",
            why="still open",
            options={},
        )
        event["end"] = 1e18
        event.update(
            {
                "why": "",
                **self.by_command(
                    first["user"], verb, first["job"], "--json", *more, interrupt=interrupt
                ),
            },
            end=now(),
        )
        return event

    def read(
        self,
        r: random.Random,
        what: str,
        text: str,
        user: str | None = None,
        via: str = "gateway",
        **more: Any,
    ) -> Fields:
        user, start = user or r.choice(TEAM), now()
        result = (
            self.by_gateway(r, user, text)
            if via == "gateway"
            else self.by_command(user, "sql", text, "--schema", "s", query=True)
        )
        return self.note("read", start, what=what, user=user, via=via, **more, **result)

    def read_tables(self, r: random.Random, names: list[str], **more: Any) -> Fields:
        return self.read(
            r,
            "tables",
            " UNION ALL ".join(f"SELECT '{t}' AS t, {model.COLUMNS} FROM {t}" for t in names),
            names=names,
            **more,
        )
