#!/usr/bin/env python3
"""Times a query of a table of made-up files, on a store whose rate the cluster is not told."""

import argparse
import multiprocessing
import os
import secrets
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from virtual_bucket import FRONTS, Store, serve

UNDER_WAY_READS = 2000


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=int, nargs="+", help="one query for each count")
    parser.add_argument("--style", choices=["hours", "flat", "days"], default="hours")
    parser.add_argument("--days", type=int, default=1000, help="how many of the last days to read")
    parser.add_argument("--reads", type=float, default=5500, help="the store's limit for a second")
    parser.add_argument("--latency", type=float, default=0.03, help="of each request, in seconds")
    parser.add_argument("--workers", default="4")
    parser.add_argument("--heap", default="256m", help="of the client")
    parser.add_argument("--start-only", action="store_true", help="cancel once files are read")
    parser.add_argument("--load", type=int, help="time a COPY INTO of so many new files instead")
    parser.add_argument("--scattered", action="store_true", help="those lie among the loaded ones")
    parser.add_argument("--base-port", type=int, default=28000, help="the first of 34")
    parser.add_argument("--mayfly", default=str(Path(__file__).parents[3] / "mayfly"))
    return parser.parse_args()


def start(given: argparse.Namespace, stack: ExitStack) -> tuple[list[str], Store]:
    """Returns the command for the new cluster, and its store."""
    folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="many-files-"))
    os.environ.update(
        MAYFLY_STORAGE_ACCESS_KEY=secrets.token_hex(8),
        MAYFLY_STORAGE_SECRET_KEY=secrets.token_hex(16),
        MAYFLY_STORAGE_BUCKET="mayfly",
        MAYFLY_STORAGE_KIND="bundled",
    )
    store, port = Store(given.base_port + 32, given.latency, given.reads), given.base_port + 33
    bundled = subprocess.Popen(
        [given.mayfly, "storage", "--dir", f"{folder}/store", "--port", str(store.port)],
        stdout=subprocess.PIPE,
    )
    stack.callback(bundled.kill)
    assert bundled.stdout is not None
    bundled.stdout.readline()
    for front in range(FRONTS):
        with socket.create_server(("127.0.0.1", port), reuse_port=True) as listener:
            multiprocessing.get_context("fork").Process(
                target=serve, args=(store, front, listener), daemon=True
            ).start()
    mayfly = [given.mayfly, "--cluster", f"{folder}/cluster"]
    stack.callback(subprocess.run, [*mayfly, "down"], stdout=subprocess.DEVNULL)
    settings = f"--schedulers 1 --workers {given.workers} --base-port {given.base_port}"
    endpoint = f"--storage-endpoint=http://127.0.0.1:{port}"
    subprocess.check_output([*mayfly, "up", endpoint, *settings.split()])
    return mayfly, store


def measure(given: argparse.Namespace, mayfly: list[str], store: Store, files: int) -> None:
    first, where, day = 0, "", ""
    if given.style == "days":
        first = files - files * given.days // 1000
        where, day = f"WHERE day >= {2000 - given.days}", ", day INT"
    query = (
        f"CREATE EXTERNAL TABLE t (n BIGINT{day}) LOCATION 's3://virt/{given.style}-{files}/';"
        f" SELECT count(*), sum(n) FROM t {where}"
    )
    for counts in store.lists, store.reads, store.throttled:
        counts[:] = [0] * FRONTS
    began = time.monotonic()
    client = subprocess.Popen(
        [*mayfly, "sql", query],
        stdout=subprocess.PIPE,
        text=True,
        env={**os.environ, "MAYFLY_JAVA_OPTS": f"-Xmx{given.heap}"},
    )
    while client.poll() is None and sum(store.reads) < min(UNDER_WAY_READS, files - first):
        time.sleep(0.05)
    waited = time.monotonic() - began
    print(f"{files} files: under way after {waited:.1f} s and {sum(store.lists)} listings")
    if given.start_only and client.poll() is None:
        status = Path(f"/proc/{client.pid}/status").read_text()
        print("  the client's peak memory:", status.split("VmHWM:")[1].split()[0], "kB")
        client.terminate()
        client.wait()
        return
    printed = client.communicate()[0].split()
    took, count = time.monotonic() - began, files - first
    if printed[-1:] != [f"{count},{(first + files - 1) * count // 2}"]:
        sys.exit(f"the query failed, or its answer is wrong: {printed}")
    print(
        f"  right after {took:.1f} s, which is {took * given.reads / count:.3f} times the limit's"
        f" time; {sum(store.reads)} reads, {sum(store.throttled)} throttled,"
        f" {sum(store.lists)} listings"
    )
    subprocess.run([*mayfly, "jobs"], check=True)


def measure_load(given: argparse.Namespace, mayfly: list[str], store: Store, files: int) -> None:
    source = f"CREATE EXTERNAL TABLE raw (n BIGINT) LOCATION 's3://virt/{given.style}-{files}/';"
    environment = {**os.environ, "MAYFLY_JAVA_OPTS": f"-Xmx{given.heap}"}

    def timed(what: str, sql: str, *more: str) -> None:
        store.lists[:] = [0] * FRONTS
        began = time.monotonic()
        said = subprocess.check_output([*mayfly, "sql", sql, *more], text=True, env=environment)
        took = time.monotonic() - began
        print(f"{what}: {took:.1f} s, {sum(store.lists)} listings; {said.splitlines()[-1]}")

    store.late.value = given.load
    store.late_step.value = files // given.load if given.scattered else 1
    timed("setting up", "CREATE SCHEMA s; CREATE TABLE s.t AS SELECT BIGINT '-1' AS n")
    timed("declaring", f"{source} COPY INTO s.t FROM raw WITH (present_files = 'loaded')")
    store.late.value = 0
    timed("listing and planning a query", f"{source} SELECT sum(n) FROM raw", "--explain")
    timed("loading", f"{source} COPY INTO s.t FROM raw")
    timed("loading nothing", f"{source} COPY INTO s.t FROM raw")
    timed("counting", "SELECT count(*) - 1, count(DISTINCT n) - 1 FROM s.t")


def main() -> None:
    given = options()
    for files in given.files:
        with ExitStack() as stack:
            (measure_load if given.load else measure)(given, *start(given, stack), files)
            for front in multiprocessing.active_children():
                stack.callback(front.kill)


if __name__ == "__main__":
    main()
