"""Runs a cluster under load and faults, judges the record, and spoils it.

With --record RECORD.json alone, it judges an earlier record again. It exits 0 if every promise held
and every spoiled record was caught, 1 if a promise broke, and 2 otherwise.
"""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import copies_judge
from copies import CopyRun
from report import report
from rig import Cluster
from run import Run


def judge(path: Path) -> int:
    record = json.loads(path.read_text())
    return (copies_judge.report if record["options"].get("copies") else report)(record)


def main() -> int:
    if sys.argv[1:2] == ["--record"]:
        return judge(Path(sys.argv[2]))
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", MAYFLY_SKIP_BUILD="1")
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("mayfly")
    add("seed", type=int)
    add("seconds", type=float, nargs="?", default=240)
    add(
        "--dir",
        help="a new folder in which to keep the record and the logs; otherwise only a failed run's are kept",
    )
    add(
        "--schedulers",
        type=int,
        choices=[3, 5],
        help="by default 3 for an odd seed, and 5 for an even one",
    )
    add("--no-faults", dest="faults", action="store_false")
    add("--calm", type=float, default=1, help="multiplies the pauses between faults")
    add(
        "--old-bucket",
        action="store_true",
        help="the store also comes back on an old disk for some seconds",
    )
    add(
        "--lose-log",
        action="store_true",
        help="at the end, empty every scheduler's disk, accept the loss and look again",
    )
    add(
        "--max-history",
        type=int,
        default=5000,
        help="with a few hundred, keys must be found by their marks in the bucket",
    )
    add(
        "--old-marks",
        action="store_true",
        help="most looks for a key's mark reach an old disk; use a small --max-history",
    )
    add("--only", help="the clients to run, such as writer,reader,keeper")
    add("--copies", action="store_true", help="run the clients of COPY INTO in their place")
    given = parser.parse_args()
    given.schedulers = given.schedulers or (3 if given.seed % 2 else 5)
    folder = os.path.abspath(given.dir or tempfile.mkdtemp(prefix="mayfly-tables-"))
    os.makedirs(folder, exist_ok=not given.dir)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with open(f"{folder}/store.json", "w") as out:
        json.dump(
            {
                "jitter": "3ms",
                "slowDown": 0.003,
                "lostReply": 0.003,
                "lateWrite": 0.003,
                "lateBy": "6s",
            },
            out,
        )
    life = ["--lifetime", "40s"]
    cluster = Cluster(
        given.mayfly,
        folder,
        given.schedulers,
        scheduler=[
            "--slots",
            5,
            *life,
            "--lease",
            "5s",
            "--snapshot-entries",
            1500,
            "--max-history",
            given.max_history,
        ],
        platform=[
            "--workers",
            7,
            "--seed",
            given.seed,
            *life,
            *["--faults", "5%", "--fault-window", "8s", "--fault-duration", "2s-12s"]
            * given.faults,
        ],
        storage=["--profile", f"{folder}/store.json", "--seed", given.seed] * given.faults,
        gateway=["--planners", 3, "--planning-memory-mb", 400],
    )
    run = (CopyRun if given.copies else Run)(cluster, given)
    print(f"seed {given.seed}, {given.schedulers} schedulers, in {folder}", flush=True)
    try:
        run.thread(run.go, given.seconds).join(given.seconds + 600)
    finally:
        run.stop.set()
        cluster.close()
        record = run.record()
        with open(f"{folder}/record.json", "w") as out:
            json.dump(record, out)
        for host in cluster.hosts:
            if os.path.exists(f"{folder}/{host}/workers.log"):
                os.rename(f"{folder}/{host}/workers.log", f"{folder}/{host}-workers.log")
        for entry in os.scandir(folder):
            if entry.is_dir():
                shutil.rmtree(entry.path, ignore_errors=True)
    status = judge(Path(folder, "record.json"))
    if status == 0 and not given.dir:
        shutil.rmtree(folder, ignore_errors=True)
    return status


status = main()
sys.stdout.flush()
os._exit(status)
