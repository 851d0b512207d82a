#!/usr/bin/env python3
"""Measures small statements through a gateway, at S3's latency, and checks every answer.

    verify/small-statements/measure.py ./mayfly [--workers N] [--seconds S] LOAD...

It starts a cluster of its own, unless --cluster names one that runs. Each load prints one line.
"""

import argparse
import http.client
import json
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Rows = list[list[Any]]


class Client:
    """Speaks Trino's protocol on one connection."""

    def __init__(self, address: str, token: str) -> None:
        self.http = http.client.HTTPConnection(urllib.parse.urlparse(address).netloc, timeout=120)
        self.headers = {"Authorization": "Bearer " + token, "X-Trino-User": "u"}

    def sql(self, text: str) -> Rows:
        method, path, body = "POST", "/v1/statement", text.encode()
        rows: Rows = []
        while True:
            self.http.request(method, path, body, self.headers)
            reply = self.http.getresponse()
            data = reply.read()
            if reply.status == http.HTTPStatus.SERVICE_UNAVAILABLE:
                time.sleep(0.2)
                continue
            page = json.loads(data)
            if page.get("error"):
                raise RuntimeError(page["error"]["message"])
            rows += page.get("data") or []
            if not page.get("nextUri"):
                return rows
            method, path, body = "GET", "/" + page["nextUri"].split("/", 3)[3], b""

    def expect(self, text: str, rows: Rows) -> None:
        found = self.sql(text)
        if found != rows:
            raise RuntimeError(f"{text} gave {found}, and not {rows}")


# It is given the client's number.
Step = Callable[[Client, int], object]


class Bench:
    """A cluster, three users and a schema of this run's own."""

    def __init__(self, command: list[str], seconds: float) -> None:
        self.command, self.seconds = command, seconds
        self.schema = f"s{random.randrange(10**9)}"
        self.nodes = json.loads(self.run("nodes", "--json"))
        self.address = next(node["address"] for node in self.nodes if node["role"] == "gateway")
        added = [self.run("user", "add", f"{self.schema}u{n}", "--admin") for n in range(3)]
        self.tokens = [re.findall(r"[\w-]{30,}", text)[0] for text in added]
        self.client().sql(f"CREATE SCHEMA {self.schema}")
        self.client().sql(
            f"CREATE TABLE {self.schema}.t AS SELECT a AS k, 1000 * b + a AS v"
            " FROM UNNEST(sequence(0, 999)) x(a), UNNEST(sequence(0, 99)) y(b)"
        )

    def run(self, *arguments: str) -> str:
        return subprocess.check_output([*self.command, *arguments], text=True, timeout=300)

    def client(self, number: int = 0) -> Client:
        return Client(self.address, self.tokens[number % len(self.tokens)])

    def processor_seconds(self) -> float:
        """Of the schedulers, the gateway, its planners and the workers that are alive."""
        roles = {node["pid"]: node["role"] for node in self.nodes}
        ticks = 0
        for stat in Path("/proc").glob("[0-9]*/stat"):
            try:
                fields = stat.read_text().rsplit(")", 1)[1].split()
            except OSError:
                continue
            own, parent = roles.get(int(stat.parent.name)), roles.get(int(fields[1]))
            if own in ("scheduler", "gateway") or parent in ("gateway", "host"):
                ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def crowd(self, name: str, clients: int, step: Step) -> int:
        """Has each client repeat a step, and returns how many were taken."""
        began, used = time.monotonic(), self.processor_seconds()

        def loop(number: int) -> list[float]:
            client, times = self.client(number), []
            while (start := time.monotonic()) < began + self.seconds:
                step(client, number)
                times.append(time.monotonic() - start)
            return times

        with ThreadPoolExecutor(clients) as pool:
            times = sorted(each for own in pool.map(loop, range(clients)) for each in own)
        print(
            f"{name} x{clients}: {len(times) / (time.monotonic() - began):.1f}/s,"
            f" median {statistics.median(times):.3f} s, p95 {times[len(times) * 95 // 100]:.3f} s,"
            f" {1000 * (self.processor_seconds() - used) / len(times):.0f} CPU-ms",
            flush=True,
        )
        return len(times)

    def table(self, layout: str = "") -> str:
        name = f"{self.schema}.t{random.randrange(10**12)}"
        self.client().sql(f"CREATE TABLE {name} (k BIGINT, v BIGINT) {layout}")
        return name

    def query(self, clients: int) -> None:
        def step(client: Client, _: int) -> None:
            k = random.randrange(1000)
            text = f"SELECT count(*), sum(v) FROM {self.schema}.t WHERE k = {k}"
            client.expect(text, [[100, 100 * k + 4_950_000]])

        self.crowd("query", clients, step)

    def stages(self, clients: int) -> None:
        """A query of several small stages."""

        def step(client: Client, _: int) -> None:
            k = 10 * random.randrange(1, 100)
            client.expect(
                f"SELECT count(*), sum(n) FROM (SELECT a.k % 10, sum(a.n) n FROM"
                f" (SELECT k, count(*) n FROM {self.schema}.t WHERE k < {k} GROUP BY k) a JOIN"
                f" (SELECT DISTINCT k FROM {self.schema}.t) b ON a.k = b.k GROUP BY 1)",
                [[10, 100 * k]],
            )

        self.crowd("stages", clients, step)

    def insert(self, clients: int) -> None:
        """All into one table."""
        self.fill("insert", [self.table()] * clients)

    def spread(self, clients: int) -> None:
        """Each client inserts into a table of its own."""
        with ThreadPoolExecutor(clients) as pool:
            self.fill("spread", list(pool.map(lambda _: self.table(), range(clients))))

    def fill(self, name: str, tables: list[str]) -> None:
        count = self.crowd(
            name,
            len(tables),
            lambda client, n: client.sql(f"INSERT INTO {tables[n]} VALUES (1, 1)"),
        )
        counts = " UNION ALL ".join(f"SELECT count(*) n FROM {table}" for table in set(tables))
        self.client().expect(f"SELECT sum(n) FROM ({counts})", [[count]])

    def update(self, clients: int) -> None:
        """Each client updates its own partition of one table."""
        table = self.table("WITH (partitioning = ARRAY['k'])")
        rows = ", ".join(f"({k}, 0)" for k in range(clients))
        self.client().sql(f"INSERT INTO {table} VALUES {rows}")
        count = self.crowd(
            "update",
            clients,
            lambda client, n: client.sql(f"UPDATE {table} SET v = v + 1 WHERE k = {n}"),
        )
        self.client().expect(f"SELECT sum(v) FROM {table}", [[count]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mayfly")
    parser.add_argument(
        "loads", nargs="+", help="query, stages, insert, spread or update, as query:100"
    )
    parser.add_argument("--cluster")
    parser.add_argument("--workers", default="24")
    parser.add_argument("--planners", default="16")
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        command = [options.mayfly, "--cluster", options.cluster or folder + "/cluster"]
        try:
            if not options.cluster:
                settings = [f"gateway.planners={options.planners}", "scheduler.idle-timeout=30s"]
                up = ["up", "--profile=aws", "--workers", options.workers]
                up += ["--set=" + setting for setting in settings]
                subprocess.run(command + up, check=True, capture_output=True)
            bench = Bench(command, options.seconds)
            for load in options.loads:
                name, _, clients = load.partition(":")
                getattr(bench, name)(int(clients or 1))
        finally:
            if not options.cluster:
                subprocess.run([*command, "down"], check=False, capture_output=True)


if __name__ == "__main__":
    main()
