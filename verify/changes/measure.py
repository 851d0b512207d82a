#!/usr/bin/env python3
"""Measures changes of a table's rows, and checks every answer against DuckDB's.

    python verify/changes/measure.py ./mayfly [--rows 21] [--workers 8] [CASE ...]

It needs Python's duckdb, a core for each worker and two more, and 250 MB of disk for each million
rows. Workers have Lambda's links and S3's delays. Times are from submit to end, on warm workers.
A limit is the larger of the bytes over the links and DuckDB's time on one core, over the workers.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb

LINK_BYTES = 625e6 / 8
MILLION = 1_000_000
BY_DAY = "partitioning = ARRAY['day']"
ON_READ = "\"write.merge.mode\" = 'merge-on-read'"

# Seven days of clicks. Three bots hold a fifth of them, and accounts and pages follow Zipf's law.
CLICKS = """
WITH b AS (SELECT e, (hash(e * 7 + 2) >> 1)::BIGINT x, (hash(e * 11 + 3) >> 1)::BIGINT y,
    (hash(e * 13 + 5) >> 1)::BIGINT z FROM range({first}, {end}) t(e))
SELECT (hash(e * 17 + 9) >> 1)::BIGINT AS event_id,
  1798761600000 + e // 1000000 % 7 * 86400000 + e % 1000000 * 86 + z % 86 AS ts,
  floor(pow(1000000, x % 1000003 * 1e-6))::BIGINT AS account_id,
  CASE WHEN y % 5 = 0 THEN y // 5 % 3 ELSE 3 + y // 5 % 5000000 END AS user_id,
  'https://shop.example.com/' || ['p', 'c', 'search', 'cart', 'help'][1 + z % 5] || '/'
    || floor(pow(2000000, z // 7 % 1000003 * 1e-6))::BIGINT || '?utm_source='
    || ['google', 'mail', 'direct', 'ads'][1 + x // 13 % 4] AS url,
  'Mozilla/5.0 (' || ['Windows NT 10.0; Win64; x64', 'Macintosh; Intel Mac OS X 10_15_7',
    'iPhone; CPU iPhone OS 17_5', 'Linux; Android 14'][1 + y // 17 % 4] || ') Chrome/'
    || (100 + y // 19 % 30) AS agent,
  ['US', 'DE', 'FR', 'GB', 'IN', 'BR', 'JP', 'CA'][1 + x // 23 % 8] AS country,
  z // 29 % 50000 AS bytes, x // 31 % 5000 AS duration_ms, 20819 + e // 1000000 % 7 AS day
FROM b"""
MERGE = """MERGE INTO t USING {0} c ON t.event_id = c.event_id
  WHEN MATCHED THEN UPDATE SET bytes = c.bytes
  WHEN NOT MATCHED THEN INSERT (event_id, day, bytes) VALUES (c.event_id, c.day, c.bytes)"""
MERGED = """SELECT t.* REPLACE (coalesce(c.bytes, t.bytes) AS bytes)
  FROM clicks t LEFT JOIN {0} c USING (event_id) UNION ALL BY NAME FROM {0} WHERE event_id < 0"""
DIGEST = """SELECT count(*) AS n, sum(event_id % 1000003 * coalesce(bytes, 0) % 1000003) AS a,
  sum(coalesce(ts % 977 + account_id + user_id + length(url) + length(agent), 0) + day) AS b
  FROM {0}"""


class Rig:
    """A cluster with the clicks as files, and DuckDB with the same."""

    def __init__(self, program: str, folder: Path, workers: int) -> None:
        self.command = [program, "--cluster", str(folder / "cluster")]
        self.folder = folder
        self.workers = workers
        self.duck = duckdb.connect(config={"temp_directory": str(folder / "spill")})
        self.duck.execute("SET enable_progress_bar = false")
        self.figures: list[str] = []

    def mayfly(self, *arguments: object) -> str:
        command = [*self.command, *map(str, arguments)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
        if done.returncode:
            raise RuntimeError(done.stderr[-1500:])
        return done.stdout

    def put(self, name: str, queries: list[str]) -> None:
        files = self.folder / name
        files.mkdir()

        def write(number: int) -> None:
            target = f"'{files}/{number:03}.parquet' (COMPRESSION zstd)"
            self.duck.cursor().execute(f"COPY ({queries[number]}) TO {target}")

        with ThreadPoolExecutor(self.workers) as pool:
            list(pool.map(write, range(len(queries))))
        self.duck.execute(f"CREATE VIEW {name} AS FROM '{files}/*.parquet'")
        self.mayfly("put", files, name)
        self.mayfly("sql", f"CREATE EXTERNAL TABLE w.{name} LOCATION '{name}/'")

    def sql(self, text: str) -> str:
        return self.mayfly("sql", text, "--schema", "w")

    def timed(self, text: str, *options: str) -> dict[str, Any]:
        job = self.mayfly("sql", text, "--schema", "w", "--detach", *options).split()[-1]
        self.mayfly("wait", job)
        status: dict[str, Any] = json.loads(self.mayfly("status", job, "--json"))
        status["seconds"] = (status["endedAt"] - status["submittedAt"]) / 1000
        for stage in (each for each in status["stages"] if each["tasks"]):
            seconds = (stage["endedAt"] - stage["startedAt"]) / 1000
            size = stage["bytes"] / 1e6
            print(f"  {seconds:5.2f} s {stage['tasks']:3} tasks {size:7.2f} MB {stage['name']:.90}")
        return status

    def stored(self, column: str = "%") -> int:
        """The bytes of some columns of the clicks, as DuckDB writes them with zstd."""
        chunks = f"parquet_metadata('{self.folder}/clicks/*.parquet')"
        query = f"SELECT sum(total_compressed_size) FROM {chunks} WHERE path_in_schema LIKE ?"
        return int(self.duck.execute(query, [column]).fetchall()[0][0])

    def check(self, case: str, same: str) -> None:
        """Requires t to have the rows of one of DuckDB's tables."""
        expected = [str(v) for v in self.duck.execute(DIGEST.format(same)).fetchall()[0]]
        got = self.sql(DIGEST.format("t")).splitlines()[-1].replace(",", " ").split()
        if got != expected:
            raise RuntimeError(f"{case} gave {got}, and DuckDB {expected}")

    def judge(self, case: str, statement: str, same: str, link_bytes: int) -> None:
        """Times a statement that leaves t with the rows of a query of DuckDB's."""
        status = self.timed(statement)
        want = self.folder / "want.parquet"
        self.duck.execute("SET threads = 1")
        began = time.process_time()
        self.duck.execute(f"COPY ({same}) TO '{want}' (COMPRESSION zstd)")
        limit = max(link_bytes / LINK_BYTES, time.process_time() - began) / self.workers
        self.duck.execute("RESET threads")
        self.check(case, f"'{want}'")
        written = sum(stage["bytes"] for stage in status["stages"]) / 1e6
        self.figures.append(
            f"{case}: {status['seconds']:.2f} s, {status['seconds'] / limit:.1f} times the"
            f" {limit:.2f} s of one rewrite, {written:.2f} MB written"
        )

    def table(self, *properties: str, where: str = "true") -> None:
        self.sql("DROP TABLE IF EXISTS t")
        listed = ", ".join([BY_DAY, *properties])
        self.sql(f"CREATE TABLE t WITH ({listed}) AS SELECT * FROM clicks WHERE {where}")


def merging(source: str, *properties: str) -> Callable[[Rig, str], None]:
    def case(rig: Rig, name: str) -> None:
        rig.table(*properties)
        needed = rig.stored() + rig.stored("event_id")
        rig.judge(name, MERGE.format(source), MERGED.format(source), needed)

    return case


def delete(rig: Rig, name: str) -> None:
    rig.table()
    rare = "event_id % 750000 = 7"
    rig.judge(name, f"DELETE FROM t WHERE {rare}", f"FROM clicks WHERE NOT {rare}", rig.stored())


def optimize(rig: Rig, name: str) -> None:
    rig.table(where="bytes % 8 = 0")
    for part in (1, 2, 3):
        rig.sql(f"INSERT INTO t SELECT * FROM clicks WHERE bytes % 8 = {part}")
    half = rig.folder / "half.parquet"
    rig.duck.execute(f"COPY (FROM clicks WHERE bytes % 8 < 4) TO '{half}' (COMPRESSION zstd)")
    rig.judge(name, "ALTER TABLE t EXECUTE optimize", f"FROM '{half}'", rig.stored() // 2)


def scan(rig: Rig, name: str) -> None:
    rig.table()
    size = rig.sql('SELECT sum(file_size_in_bytes) AS size FROM "t$files"').split()[-1]
    rig.figures.append(f"{name}: {int(size) / 1e6:.0f} MB, as DuckDB's {rig.stored() / 1e6:.0f}")
    for number, query in enumerate(["SELECT max(country) FROM t", DIGEST.format("t")] * 2):
        status = rig.timed(query, "--output", f"scan{number}")
        read = status["counts"]["inputBytes"] / 1e6
        if number >= 2:
            rig.figures.append(f"  {query[7:19]}: {status['seconds']:.2f} s, {read:.1f} MB read")


def churn(rig: Rig, name: str) -> None:
    """A scan after 100 small merges with upkeep, against the same scan before them."""

    def median_scan(label: str) -> float:
        runs = [rig.timed(DIGEST.format("t"), "--output", f"{label}{n}") for n in range(6)]
        return float(statistics.median(run["seconds"] for run in runs[1:]))

    rig.table(ON_READ, "auto_optimize = true")
    clean = median_scan("clean")
    rounds = rig.duck.execute("SELECT count(*) // 900 FROM clicks").fetchall()[0][0]
    rig.put(
        "rounds",
        [
            f"""SELECT event_id, day, bytes + 1 AS bytes, event_id % {rounds} AS k FROM clicks
            WHERE k < 100 UNION ALL SELECT -1 - i, 20820, 5, i % 100 FROM range(10000) r(i)"""
        ],
    )
    # A gateway would send the second statement.
    steps = [
        f"{MERGE.format(f'(SELECT * FROM rounds WHERE k = {k})')}; ALTER TABLE t EXECUTE upkeep"
        for k in range(100)
    ]
    for first in range(0, len(steps), 10):
        rig.sql(";\n".join(steps[first : first + 10]))
    rig.check(name, f"({MERGED.format('rounds')})")
    changed = median_scan("changed")
    files = rig.sql('SELECT count(*) AS n FROM "t$files"').split()[-1]
    rig.figures.append(
        f"{name}: {changed:.2f} s, {changed / clean:.2f} times the clean table's, in {files} files"
    )


CASES = {
    "scan": scan,
    "merge": merging("many"),
    "optimize": optimize,
    "delete": delete,
    "small-merge": merging("few"),
    "merge-on-read": merging("many", ON_READ),
    "small-merge-on-read": merging("few", ON_READ),
    "churn": churn,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mayfly")
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--rows", type=int, default=21, help="in millions")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--base-port", type=int)
    options = parser.parse_intermixed_args()
    os.environ.update(MAYFLY_SKIP_BUILD="1", AWS_EC2_METADATA_DISABLED="true")
    folder = Path(tempfile.mkdtemp(prefix="changes-"))
    rig = Rig(str(Path(options.mayfly).resolve()), folder, options.workers)
    try:
        ports = [f"--base-port={options.base_port}"] if options.base_port else []
        shape = [f"--workers={rig.workers}", "--schedulers=1", "--gateways=0", "--profile=aws"]
        rig.mayfly("up", *shape, *ports)
        rig.mayfly("sql", "CREATE SCHEMA w")
        firsts = range(0, options.rows * MILLION, MILLION)
        rig.put("clicks", [CLICKS.format(first=first, end=first + MILLION) for first in firsts])
        changes = """SELECT event_id, day, bytes + 1 AS bytes FROM clicks WHERE event_id % {0} = 7
            UNION ALL SELECT -1 - i, 20820, 5 FROM range({1}) r(i)"""
        rig.put("many", [changes.format(100, 1000)])
        rig.put("few", [changes.format(options.rows * 1100, 100)])
        for name in options.cases:
            print(name, flush=True)
            CASES[name](rig, name)
    finally:
        print("\n".join(rig.figures))
        rig.mayfly("down")
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
