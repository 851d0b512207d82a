"""Times shapes of clickstream query on Mayfly and on DuckDB, and checks that their answers agree.

It needs Linux and Python's duckdb, and uses the cores that it is given, so run it under taskset.
WORK keeps the input for another run. At its fullest it takes about 400 bytes for each row.
"""

import argparse
import os
import shutil
import signal
import sys
from contextlib import ExitStack
from pathlib import Path
from statistics import geometric_mean, median

import answers
import clicks
import queries
from contenders import DuckDb, Mayfly, Run


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, metavar="WORK")
    parser.add_argument("--rows", type=int, default=50_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--warmups", type=int, default=2)
    parser.add_argument(
        "--first-jobs",
        type=int,
        default=25,
        help="untimed scans, during which a new cluster's store and schedulers compile their code",
    )
    parser.add_argument("--shapes", nargs="+", choices=queries.ALL, default=list(queries.ALL))
    parser.add_argument(
        "--mayfly", type=Path, default=Path(__file__).resolve().parents[3] / "mayfly"
    )
    parser.add_argument("--up", default="", help="more options for `mayfly up`")
    parser.add_argument("--stages", action="store_true", help="also print the last job's stages")
    return parser.parse_args()


def measure(
    name: str, engines: list[DuckDb | Mayfly], results: Path, options: argparse.Namespace
) -> list[list[Run]]:
    """Each engine's timed runs. They take turns, and the last round's answers are compared."""
    runs: list[list[Run]] = [[] for _ in engines]
    folders = [results / type(engine).__name__ for engine in engines]
    shutil.rmtree(results, ignore_errors=True)
    for rounds_left in reversed(range(options.warmups + options.rounds)):
        for engine, own, folder in zip(engines, runs, folders, strict=True):
            own.append(engine.run(queries.ALL[name], None if rounds_left else folder))
    if not answers.agree(folders[0], folders[1], queries.ORDERED_BY.get(name)):
        sys.exit(f"The answers to {name} differ. They are in {results}.")
    shutil.rmtree(results)
    return [own[options.warmups :] for own in runs]


def describe(runs: list[Run]) -> str:
    times = [run.seconds for run in runs]
    cpu = median(run.cpu_seconds for run in runs)
    return f"{median(times):.2f} ({min(times):.2f}-{max(times):.2f}) | {cpu:.1f}"


def print_stages(run: Run) -> None:
    for stage in filter(lambda stage: stage["tasks"], run.stages):
        print(
            f"    {(stage['endedAt'] - stage['startedAt']) / 1000:.2f} s, {stage['tasks']} tasks,",
            f"{stage['cost']['workerSeconds']:.1f} worker-seconds, {stage['rows']} rows,",
            f"{stage['bytes'] / 1e6:.0f} MB: {stage['name']}",
            file=sys.stderr,
        )


def report(engines: list[DuckDb | Mayfly], work: Path, options: argparse.Namespace) -> None:
    print("| Shape | DuckDB, seconds | CPU | Mayfly, seconds | CPU | Ratio |\n" + "|---" * 6 + "|")
    ratios = {}
    for name in options.shapes:
        theirs, ours = measure(name, engines, work / "results", options)
        ratios[name] = median(run.seconds for run in ours) / median(run.seconds for run in theirs)
        print(
            f"| {name} | {describe(theirs)} | {describe(ours)} | {ratios[name]:.1f} |", flush=True
        )
        if options.stages:
            print_stages(ours[-1])
    for title, names in {"Tuned": queries.TUNED, "Held back": queries.HELD_BACK}.items():
        if own := [ratios[name] for name in names if name in ratios]:
            print(f"\n{title}: geometric mean {geometric_mean(own):.2f}, worst {max(own):.1f}")


def main() -> None:
    options = parse_options()
    work = options.work.resolve() / str(options.rows)
    cores = len(os.sched_getaffinity(0))
    mayfly = Mayfly(options.mayfly, work / "cluster")
    engines: list[DuckDb | Mayfly] = [DuckDb(work, cores), mayfly]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with ExitStack() as stack:
        mayfly.command("up", "--workers", cores, *options.up.split())
        stack.callback(mayfly.command, "down")
        for table in clicks.TABLES:
            if table == "clicks" or any(
                f"FROM {table}" in queries.ALL[name] for name in options.shapes
            ):
                clicks.generate(work / "tables", table, options.rows)
                for engine in engines:
                    engine.load(work / "tables" / table)
        for _ in range(options.first_jobs):
            mayfly.run(queries.WARM_UP, None)
        report(engines, work, options)


if __name__ == "__main__":
    main()
