"""Runs each query on each warm engine in turn, checks the last round's answers, and prints a table."""

import argparse
import os
import shutil
import signal
import sys
from collections import defaultdict
from contextlib import ExitStack, closing
from itertools import product
from pathlib import Path
from statistics import median

from engines import Mayfly, Trino
from workload import FORMATS, QUERIES, Workload

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("trino", type=Path)
parser.add_argument("work", type=Path, help="a folder that does not exist yet")
for option, usual in {"cores": 16, "rounds": 5, "warmups": 3, "rows": 40_000_000}.items():
    parser.add_argument("--" + option, type=int, default=usual)
parser.add_argument("--queries", nargs="+", choices=QUERIES, default=list(QUERIES))
parser.add_argument("--formats", nargs="+", choices=FORMATS, default=FORMATS)
parser.add_argument("--tables", type=Path, help="where to keep the generated files for another run")
options = parser.parse_args()
work = options.work.resolve()
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
cases = list(product(options.queries, options.formats))
seconds = defaultdict(lambda: defaultdict(list))

signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
work.mkdir()
with ExitStack() as stack:
    stack.callback(shutil.rmtree, work)
    workload = Workload(
        (options.tables or work / "tables").resolve(), options.rows, options.formats
    )
    engines = [stack.enter_context(closing(Mayfly(work / "mayfly", workload, options.cores)))]
    for retries in (False, True):
        trino = Trino(
            work / f"trino-{retries}", workload, options.cores, options.trino.resolve(), retries
        )
        engines.append(stack.enter_context(closing(trino)))
    for number in range(-options.warmups, options.rounds):
        last = number == options.rounds - 1
        for case, engine in product(cases, engines):
            times, files = engine.run(*case, keep=last)
            print(number, *case, times, file=sys.stderr)
            if last:
                workload.check(case[0], files)
            for label, time in times.items():
                seconds[label][case] += [time] * (number >= 0)

print("| Seconds: median (range) |", " | ".join(seconds), "| The faster Trino over Mayfly |")
print("|---" * (2 + len(seconds)) + "|")
for case in cases:
    times = {label: runs[case] for label, runs in seconds.items()}
    trino = min(median(each) for label, each in times.items() if label.startswith("Trino"))
    cells = [f"{median(each):.2f} ({min(each):.2f}-{max(each):.2f})" for each in times.values()]
    print(
        "|", ", ".join(case), "|", " | ".join(cells), f"| {trino / median(times['Mayfly']):.2f} |"
    )
