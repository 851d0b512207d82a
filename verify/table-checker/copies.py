"""Runs COPY INTO under faults, beside roll-backs, refreshes, resumes, erasures and a restore.

File k has the rows (k, 0), (k, 1) and (k, 2). The table `back` is rolled back, and the view `sums`
counts its rows. The table `erased` loses rows whose j is 0.
"""

import argparse
import contextlib
import itertools
import os
import random
import shutil
import signal
import time
from typing import Any

import boto3
import botocore.config
import botocore.exceptions
from faults import Faults
from model import Fields
from recorder import TEAM, Recorder
from relays import BACK, now
from rig import Cluster

TABLES = ["back", "erased"]

SET_UP = """
CREATE EXTERNAL TABLE s.raw (k BIGINT, j BIGINT, p BIGINT) LOCATION 'in/';
CREATE TABLE s.back (k BIGINT, j BIGINT, p BIGINT) WITH (partitioning = ARRAY['p']);
CREATE TABLE s.erased (k BIGINT, j BIGINT, p BIGINT);
CREATE MATERIALIZED VIEW s.sums AS SELECT p, k, count(*) AS n FROM s.back GROUP BY p, k
"""

LOOK = " UNION ALL ".join(
    [
        *(f"SELECT '{t}', k, j FROM {t}" for t in TABLES),
        *(
            rf"""SELECT '{t}$loads', CAST(regexp_extract(path, '-(\d+)\.csv', 1) AS BIGINT), 0 FROM "{t}$loads" """
            for t in TABLES
        ),
        "SELECT 'sums', k, n FROM sums",
    ]
)


class CopyRun(Recorder):
    def __init__(self, cluster: Cluster, given: argparse.Namespace) -> None:
        super().__init__(cluster, given)
        self.faults, self.numbers = Faults(self), itertools.count()
        self.names: dict[int, str] = {}
        self.erasable: list[int] = []

    def connect(self) -> Any:
        settings = self.c.settings
        return boto3.session.Session().client(
            "s3",
            endpoint_url=f"http://{BACK}:{self.c.ports['store'][0]}",
            region_name="us-east-1",
            aws_access_key_id=settings["MAYFLY_STORAGE_ACCESS_KEY"],
            aws_secret_access_key=settings["MAYFLY_STORAGE_SECRET_KEY"],
            config=botocore.config.Config(
                s3={"addressing_style": "path"},
                proxies={},
                request_checksum_calculation="when_required",
            ),
        )

    def put(self, k: int) -> None:
        with contextlib.suppress(
            botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError
        ):
            self.s3.put_object(
                Bucket=self.c.settings["MAYFLY_STORAGE_BUCKET"],
                Key=self.names[k],
                Body=f"k,j\n{k},0\n{k},1\n{k},2\n".encode(),
            )
            self.note("put", now(), k=k)

    def send(
        self,
        r: random.Random,
        op: str,
        text: str,
        user: str = "ana",
        via: str = "gateway",
        mishap: Fields | None = None,
        **more: Any,
    ) -> Fields:
        event = self.note("write", now(), op=op, outcome="unknown", **more)
        if via == "gateway":
            result = self.by_gateway(r, user, text, **mishap or {})
        else:
            result = self.by_command(user, "sql", text, "--schema", "s", "--json", **mishap or {})
        event.update(result, end=now())
        return event

    def uploader(self, r: random.Random) -> None:
        """Names come in no order, and some files are stored again."""
        k = next(self.numbers)
        self.names[k] = f"in/p={r.randrange(3)}/{r.getrandbits(32):08x}-{k}.csv"
        self.put(k)
        self.put(r.randint(0, k))
        self.stop.wait(r.random() * 0.6)

    def loader(self, r: random.Random) -> None:
        t, choice = r.choice(TABLES), r.random()
        whole = f"COPY INTO {t} FROM raw"
        if choice < 0.25:
            where = r.choice(
                [
                    f"p = {r.randrange(3)}",
                    """"$path" LIKE '%1.csv'""",
                    '"$file_modified_time" < now()',
                ]
            )
            self.send(r, "part", f"COPY INTO {t} FROM (SELECT * FROM raw WHERE {where})")
        elif choice < 0.4:
            both = "BEGIN; COPY INTO back FROM raw; COPY INTO erased FROM raw; COMMIT"
            killed = {"interrupt": (r.uniform(1, 6), signal.SIGKILL)} if r.random() < 0.5 else {}
            self.send(r, "load", both, "bo", "command", killed, tables=TABLES)
        else:
            mishap = r.choice([{}, {}, {"cancel": r.randrange(3)}, {"leave": r.randrange(1, 3)}])
            self.send(r, "load", whole, r.choice(TEAM), mishap=mishap, tables=[t])

    def resumer(self, r: random.Random) -> None:
        deadline = {"deadline": f"{r.randint(100, 1200)}ms"}
        first = self.send(r, "part", f"COPY INTO {r.choice(TABLES)} FROM raw", mishap=deadline)
        if first["outcome"] == "failed" and first.get("job"):
            self.stop.wait(r.choice([0, 3]))
            start = now()
            result = self.by_command("ana", "resume", first["job"], "--json", "--deadline", "10m")
            self.note("write", start, op="resume", **result)

    def roller(self, r: random.Random) -> None:
        self.stop.wait(r.uniform(5, 20))
        newest = 'SELECT snapshot_id FROM "back$snapshots" ORDER BY committed_at DESC LIMIT 6'
        if found := self.by_gateway(r, "ana", newest).get("rows"):
            to = r.choice(found)[0]
            self.send(r, "rollback", f"ALTER TABLE back EXECUTE rollback_to_snapshot({to})")

    def eraser(self, r: random.Random) -> None:
        self.stop.wait(r.uniform(1, 5))
        if self.erasable:
            k = r.choice(self.erasable)
            self.send(r, "delete", f"DELETE FROM erased WHERE k = {k} AND j = 0", k=k)
        upkeep = ["optimize", "expire_snapshots(retention_threshold => '0s', retain_last => 1)"]
        self.send(r, "upkeep", f"ALTER TABLE erased EXECUTE {r.choice(upkeep)}")

    def refresher(self, r: random.Random) -> None:
        self.send(r, "refresh", "REFRESH MATERIALIZED VIEW sums")
        self.stop.wait(r.uniform(0, 3))

    def reader(self, r: random.Random, settled: bool = False) -> None:
        rows = self.read(r, "tables", LOOK, settled=settled).get("rows", [])
        self.erasable = [k for name, k, _ in rows if name == "erased"] or self.erasable
        self.stop.wait(r.random())

    def settle(self, r: random.Random) -> None:
        for t in TABLES:
            self.send(r, "load", f"COPY INTO {t} FROM raw", tables=[t], last=True)
        self.send(r, "refresh", "REFRESH MATERIALIZED VIEW sums", last=True)
        self.reader(r, settled=True)

    def restore(self, r: random.Random) -> None:
        c = self.c
        self.note("restore", now())
        c.kill("store")
        shutil.rmtree(f"{c.dir}/store")
        os.rename(f"{c.dir}/backup", f"{c.dir}/store")
        c.start("store")
        self.by_gateway(r, "ana", "SELECT count(*) FROM back")  # The cluster notices the loss.
        c.must("admin", "accept-loss")
        self.reader(r)
        for k in self.names:
            self.put(k)

    def go(self, seconds: float) -> None:
        c, r = self.c, random.Random(self.given.seed)
        c.up()
        self.s3 = self.connect()
        grants = "".join(f"GRANT team TO {user}; " for user in TEAM)
        c.must(
            "admin", "sql", f"CREATE ROLE team; {grants} CREATE SCHEMA s AUTHORIZATION ROLE team"
        )
        self.uploader(r)
        c.must("ana", "sql", SET_UP)
        self.shaky, c.lossy[0] = self.given.faults, 30 * self.given.faults
        steps = [self.uploader, self.loader, self.loader, self.resumer, self.roller]
        steps += [self.eraser, self.refresher, self.reader]
        harms = [self.faults.harm_schedulers, self.faults.harm_gateways, self.faults.harm_others]
        threads = [self.loop(str(at), s) for at, s in enumerate(steps + harms * self.given.faults)]
        self.stop.wait(seconds / 2)
        with self.faults.store_lock:
            c.copy_disk("store", f"{c.dir}/backup", link=True)
        self.stop.wait(seconds / 2)
        self.stop.set()
        self.shaky, c.lossy[0], quiet = False, 0, now() + 20 * self.given.faults
        for thread in threads:
            thread.join()
        time.sleep(max(0, quiet - now()))
        c.leader()
        self.settle(r)
        self.restore(r)
        self.settle(r)
        self.note("done", now())

    def record(self) -> Fields:
        return dict(options=vars(self.given), events=[dict(event) for event in self.events])
