#!/usr/bin/env python3
"""Times each feature through the command, JDBC, Python and the page, on small and large tables.

    python verify/interfaces/measure.py CHECKOUT --jdbc trino-jdbc.jar [--rows 10]

It needs pyarrow, chromedriver and a built checkout, which may be of an earlier release. It prints
milliseconds, and then a digest of all answers, which must be the same for any two checkouts.
"""

import argparse
import hashlib
import importlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from page import time_page

HERE = Path(__file__).resolve().parent
SMALL_ROWS = 10_000

# Three users have a fifth of the rows.
ROWS = """SELECT n, n % 7 AS day, 'city-' || CAST(n * 31 % 997 AS varchar) AS city,
  CASE WHEN n % 5 = 0 THEN n % 3 ELSE n * 7919 % 1000003 END AS buyer,
  CAST(n * 13 % 10007 * 0.01 AS decimal(10,2)) AS amount,
  '{{"tag":' || CAST(n % 101 AS varchar) || '}}' AS note
  FROM (SELECT CAST(a * 1000 + b AS bigint) AS n
    FROM UNNEST(sequence(0, {0})) x (a), UNNEST(sequence(0, 999)) y (b))"""
QUERIES = {
    "filter": "SELECT count(*), sum(amount) FROM {t} WHERE buyer % 11 = 3",
    "limit": "SELECT count(*) FROM (SELECT * FROM {t} LIMIT 100)",
    "group": "SELECT count(*), max(s) FROM (SELECT buyer, sum(amount) s FROM {t} GROUP BY 1)",
    "join": "SELECT count(*), sum(b.amount) FROM {t} a JOIN {t} b ON a.buyer = b.n",
    "window": "SELECT sum(r) FROM (SELECT rank() OVER (PARTITION BY buyer ORDER BY n) r FROM {t})",
    "top": "SELECT n FROM {t} ORDER BY amount DESC, n LIMIT 10",
    "json": "SELECT sum(CAST(json_extract_scalar(note, '$.tag') AS bigint)) FROM {t}",
    "array": "SELECT sum(cardinality(a)) FROM (SELECT array_agg(n) a FROM {t} GROUP BY city)",
}
CHANGES = {
    "ctas": "CREATE TABLE {c} WITH (partitioning = ARRAY['day']) AS SELECT * FROM {t}",
    "insert": "INSERT INTO {c} SELECT * FROM {t} WHERE n % 10 = 1",
    "view": "CREATE MATERIALIZED VIEW {c}v AS SELECT city, sum(amount) s FROM {c} GROUP BY 1",
    "update": "UPDATE {c} SET amount = 0 WHERE day = 2 AND n % 9 = 0",
    "delete": "DELETE FROM {c} WHERE buyer = 2",
    "merge": """MERGE INTO {c} c USING (SELECT * FROM {t} WHERE n % 100 = 7) s ON c.n = s.n
        WHEN MATCHED THEN UPDATE SET amount = 1""",
    "refresh": "REFRESH MATERIALIZED VIEW {c}v",
    "optimize": "ALTER TABLE {c} EXECUTE optimize",
}


class Rig:
    def __init__(self, checkout: Path, folder: Path) -> None:
        self.checkout, self.folder = checkout, folder
        self.millis: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        self.answers = hashlib.sha256()
        self.java = Path(output(checkout / "scripts/java-home").strip(), "bin")

    def mayfly(self, *words: object) -> str:
        return output(self.checkout / "mayfly", "--cluster", self.folder / "cluster", *words)

    def time(self, group: str, name: str, action: Callable[[], Any], times: int = 1) -> Any:
        for _ in range(times):
            began = time.monotonic()
            result = action()
            self.millis[group][name].append(1000 * (time.monotonic() - began))
        return result

    def command(self, group: str, name: str, *words: object, times: int = 1) -> str:
        return str(self.time(group, name, partial(self.mayfly, *words), times))

    def note(self, answer: object) -> None:
        self.answers.update(str(answer).encode())


def output(*words: object) -> str:
    command = list(map(str, words))
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr[-1500:]}")
    return done.stdout


def time_python(rig: Rig, gateway: Any, table: str, times: int) -> None:
    group = "python " + table
    for name, query in QUERIES.items():
        rows = rig.time(group, name, partial(gateway.query, query.format(t=table)), times)
        rig.note(rows.to_pylist())
    fetch = partial(gateway.query, f"SELECT * FROM {table} WHERE n < 500000")
    rig.note(rig.time(group, "fetch", fetch).num_rows)
    for copy in (f"{table}{number}" for number in range(times if table == "small" else 1)):
        for name, change in CHANGES.items():
            rig.time(group, name, partial(gateway.execute, change.format(t=table, c=copy)))
        sums = f"SELECT count(*), sum(amount), (SELECT sum(s) FROM {copy}v) FROM {copy}"
        rig.note(gateway.query(sums).to_pylist())


def time_command(rig: Rig, table: str, jar: Path) -> None:
    run, files = partial(rig.command, "command " + table), rig.folder / table
    rig.note(run("join", "sql", QUERIES["join"].format(t=table), "--schema=s"))
    run("export", "sql", f"SELECT city, amount FROM s.{table}", "--format=csv", "--output", table)
    run("get", "get", table, files)
    for other in files.iterdir():
        if other.suffix != ".csv":
            other.unlink()
    run("put", "put", files, "in-" + table)
    declare = f"CREATE EXTERNAL TABLE e (city VARCHAR, amount DECIMAL(10,2)) LOCATION 'in-{table}/'"
    rig.note(run("csv", "sql", declare + "; SELECT count(*) AS n, sum(amount) AS s FROM e"))
    run("submit", "submit", jar, "Totals", "--output", "java-" + table, "--", "in-" + table)
    load = f"{declare}; INSERT INTO s.loaded SELECT * FROM e"
    run("load", "sql", load, "--key", "load/" + table)
    run("repeat", "sql", load, "--key", "load/" + table)
    steps = f"""DELETE FROM s.daily WHERE day = 3;
        INSERT INTO s.daily SELECT * FROM s.{table} WHERE day = 3;
        UPDATE s.loaded SET amount = 0 WHERE city = 'city-5'"""
    run("file", "sql", steps, "--key", "file/" + table)


def time_others(rig: Rig, package: Any) -> str:
    """Returns the id of a job."""
    cluster = package.Cluster(rig.folder / "cluster", command=str(rig.checkout / "mayfly"))
    job = rig.time("python", "sql", partial(cluster.sql, "SELECT * FROM s.small", "from-python"))
    rig.note(rig.time("python", "read", job.read).num_rows)
    run = partial(rig.command, "command")
    run("insert", "sql", "INSERT INTO s.loaded VALUES ('Oslo', 1)", times=3)
    run("show", "sql", "SHOW TABLES FROM s")
    for words in (["--version"], ["status", job.id], ["jobs"], ["ls"]):
        run(words[0], *words, times=3)
    run("doctor", "doctor")
    return str(job.id)


def measure(rig: Rig, options: argparse.Namespace) -> None:
    jar, classes = rig.folder / "totals.jar", rig.folder / "classes"
    api = rig.checkout / "api/target/classes"
    output(rig.java / "javac", "-cp", api, "-d", classes, HERE / "Totals.java")
    output(rig.java / "jar", "cf", jar, "-C", classes, ".")
    ports = [f"--base-port={options.base_port}"] if options.base_port else []
    rig.command("command", "up", "up", f"--workers={options.workers}", *ports)
    rig.command("command", "first", "sql", "SELECT 1 AS n")
    token = re.findall(r"[\w-]{30,}", rig.mayfly("user", "add", "ana", "--admin"))[0]
    nodes = {node["role"]: node["address"] for node in json.loads(rig.mayfly("nodes", "--json"))}
    sys.path.insert(0, str(rig.checkout / "clients/python/src"))
    package = importlib.import_module("mayfly")
    gateway = package.Gateway(nodes["gateway"], token, schema="s")
    rig.time("python", "first", partial(gateway.execute, "CREATE SCHEMA s"))
    for table, rows in {"small": SMALL_ROWS, "large": options.rows * 1_000_000}.items():
        create = f"CREATE TABLE {table} AS {ROWS.format(rows // 1000 - 1)}"
        rig.time("python " + table, "make", partial(gateway.execute, create))
    gateway.execute("CREATE TABLE loaded (city varchar, amount decimal(10,2))")
    gateway.execute("CREATE TABLE daily AS SELECT * FROM small")
    time_python(rig, gateway, "small", 3)
    time_python(rig, gateway, "large", 2)
    for table in ("small", "large"):
        time_command(rig, table, jar)
    job = time_others(rig, package)
    url = nodes["gateway"].replace("http:", "jdbc:trino:")
    url += f"/mayfly/s?user=ana&extraHeaders=Authorization:{token}"
    for line in output(
        rig.java / "java", "-cp", options.jdbc, HERE / "Jdbc.java", url
    ).splitlines():
        name, millis = line.split()
        rig.millis["jdbc"][name].append(float(millis))
    time_page(f"{nodes['scheduler']}/#token={token}", job, rig.millis["page"])
    rig.note(gateway.query("SELECT count(*), sum(amount) FROM loaded").to_pylist())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("--jdbc", required=True, help="Trino's driver")
    parser.add_argument("--rows", type=int, default=10, help="of the large table, in millions")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--base-port", type=int)
    options = parser.parse_args()
    os.environ.update(MAYFLY_SKIP_BUILD="1", AWS_EC2_METADATA_DISABLED="true")
    with tempfile.TemporaryDirectory() as folder:
        rig = Rig(options.checkout.resolve(), Path(folder))
        try:
            measure(rig, options)
        finally:
            rig.command("command", "down", "down")
            for group, times in rig.millis.items():
                print(f"{group}:", *(f"{k}={statistics.median(v):.0f}" for k, v in times.items()))
        print("answers:", rig.answers.hexdigest()[:12])


if __name__ == "__main__":
    main()
