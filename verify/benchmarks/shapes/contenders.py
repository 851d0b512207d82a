"""The two engines. Each writes a query's result as Parquet, and says what that took."""

import json
import shutil
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from os import sysconf
from pathlib import Path
from typing import Any

import duckdb
from clicks import TABLES, TEXT_COLUMNS


@dataclass
class Run:
    seconds: float
    cpu_seconds: float
    stages: list[dict[str, Any]] = field(default_factory=list)


def cpu_of_trees(roots: list[int]) -> float:
    """The seconds that some processes and their descendants have used, the ended ones included."""
    ticks, children = defaultdict(int), defaultdict(list)
    for file in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            fields = file.read_text().rpartition(")")[2].split()
            ticks[int(file.parent.name)] = sum(map(int, fields[11:15]))
            children[int(fields[1])].append(int(file.parent.name))

    def total(processes: list[int]) -> int:
        return sum(ticks[each] + total(children[each]) for each in processes)

    return total(roots) / sysconf("SC_CLK_TCK")


class Mayfly:
    """A local cluster with a worker for each core. A job is timed from its submit to its manifest."""

    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder

    def command(self, *words: object) -> str:
        line = [self.program, "--cluster", self.folder, *map(str, words)]
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        if done.returncode:
            raise OSError(done.stderr)
        return done.stdout

    @cached_property
    def nodes(self) -> list[int]:
        return [node["pid"] for node in json.loads(self.command("nodes", "--json"))]

    def load(self, files: Path) -> None:
        marker = self.folder / f"has-{files.name}"
        if not marker.exists():
            self.command("put", files, files.name)
            marker.touch()

    def run(self, query: str, result: Path | None) -> Run:
        columns = ", ".join(f"{name} {kind}" for name, kind in TEXT_COLUMNS.items())
        script = "".join(
            f"CREATE EXTERNAL TABLE {table} {'' if kind == 'parquet' else f'({columns})'} LOCATION '{table}/';"
            for table, (kind, _) in TABLES.items()
            if f"FROM {table}" in query
        )
        output = f"result-{time.time_ns()}"
        before = cpu_of_trees(self.nodes)
        job = json.loads(
            self.command("sql", script + query, "--output", output, "--format", "parquet", "--json")
        )
        used = cpu_of_trees(self.nodes) - before
        if result:
            self.command("get", output, result)
        if job["stages"][-1]["bytes"] > 1e6:
            self.command("rm", output)
        return Run((job["endedAt"] - job["submittedAt"]) / 1000, used, job["stages"])


class DuckDb:
    """DuckDB in this process, which reads the files directly."""

    def __init__(self, folder: Path, cores: int) -> None:
        self.folder = folder
        self.database = duckdb.connect(
            config={
                "threads": cores,
                "memory_limit": f"{2 * cores}GB",
                "temp_directory": str(folder / "spilled"),
            }
        )

    def load(self, files: Path) -> None:
        kind = TABLES[files.name][0]
        columns = "" if kind == "parquet" else f", columns = {TEXT_COLUMNS}"
        self.database.sql(f"CREATE VIEW {files.name} AS FROM read_{kind}('{files}/*'{columns})")

    def run(self, query: str, result: Path | None) -> Run:
        folder = result or self.folder / "unchecked"
        folder.mkdir(parents=True, exist_ok=True)
        start, before = time.monotonic(), time.process_time()
        self.database.sql(f"COPY ({query}) TO '{folder}/all.parquet'")
        run = Run(time.monotonic() - start, time.process_time() - before)
        if not result:
            shutil.rmtree(folder)
        return run
