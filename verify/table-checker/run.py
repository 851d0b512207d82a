"""A whole run: the set-up, the clients beside the faults, and the last looks."""

import argparse
import random
import shutil
import time

import model
from clients import Clients
from faults import Faults
from model import Fields
from recorder import TEAM
from relays import now
from rig import Cluster


class Run(Clients):
    def __init__(self, cluster: Cluster, given: argparse.Namespace) -> None:
        super().__init__(cluster, given)
        self.faults, self.sequences = Faults(self), {}

    def last_look(self, r: random.Random, label: str) -> None:
        c = self.c
        for _ in range(3):
            if self.read_tables(r, [*model.LAYOUT, *model.VIEWS], last=label)["outcome"] == "ok":
                break
        keys = r.sample(self.keyed, min(9, len(self.keyed)))
        for thread in [self.thread(lambda s=s: self.write(r, s)) for s in keys]:
            thread.join()
        self.read_tables(r, [*model.LAYOUT, *model.VIEWS], user="ana", via="command", last=label)
        self.sequences.update(c.sequences())

    def go(self, seconds: float) -> None:
        c, r = self.c, random.Random(self.given.seed)
        c.up()
        warm = [self.thread(self.by_gateway, r, user, "SELECT 1") for user in TEAM * 2]
        c.must(
            "admin",
            "sql",
            "CREATE ROLE team; CREATE ROLE guests; "
            + "".join(f"GRANT team TO {user}; " for user in TEAM)
            + "CREATE SCHEMA s AUTHORIZATION ROLE team",
        )
        c.must(
            "ana",
            "sql",
            "; ".join(
                [
                    f"CREATE TABLE s.{t} (id BIGINT, p BIGINT, k BIGINT, v BIGINT)"
                    + " WITH ("
                    + ", ".join(
                        [f"partitioning = ARRAY{by}", *model.modes(model.ON_READ.get(t, []))]
                    )
                    + ")"
                    for t, by in model.LAYOUT.items()
                ]
                + [
                    f"CREATE MATERIALIZED VIEW s.{view} AS {query}"
                    for view, query in model.VIEWS.items()
                ]
            ),
        )
        for thread in warm:
            thread.join()
        for member in c.members:
            c.copy_disk(member, f"{c.dir}/{member}.old")
        c.lossy[4] = self.given.old_marks and c.start_old_store()
        self.shaky, c.lossy[0] = self.given.faults, 30 * self.given.faults
        clients = [
            (self.writer, "a"),
            (self.writer, "ab"),
            (self.writer, "bc"),
            (self.writer, "d", 0),
            (self.writer, "d", 1),
            (self.commander,),
            (self.resumer,),
            (self.keyer,),
            (self.keyer,),
            (self.crowd,),
            (self.reader,),
            (self.reader,),
            (self.keeper,),
            (self.refresher,),
            (self.definer,),
            (self.granter,),
            (self.guest,),
            (self.canceller,),
            (self.watcher,),
        ]
        clients = [
            each
            for each in clients
            if not self.given.only or each[0].__name__ in self.given.only.split(",")
        ]
        faults = [
            (self.faults.harm_schedulers,),
            (self.faults.harm_gateways,),
            (self.faults.harm_others,),
        ] * self.given.faults
        threads = [self.loop(at, *each) for at, each in enumerate(clients + faults)]
        self.stop.wait(seconds)
        self.stop.set()
        self.shaky, c.lossy[0], quiet = False, 0, now() + 30 * self.given.faults
        for thread in threads:
            thread.join()
        time.sleep(max(0, quiet - now()))  # The last late requests arrive.
        c.leader()
        self.last_look(r, "after the faults")
        if self.given.faults:
            self.stop.clear()
            self.faults.harm(r, 0, [*c.members, "store"], "kill")
            c.leader()
            self.last_look(r, "after a restart")
        if self.given.lose_log:
            c.kill(*c.members)
            self.early = c.harvest()
            for member in c.members:
                shutil.rmtree(f"{c.dir}/{member}")
            c.access.clear()
            c.start(*c.members)
            c.leader()
            c.must("admin", "accept-loss")
            self.last_look(r, "after accept-loss")
        self.note("done", now())

    def record(self) -> Fields:
        lines = getattr(self, "early", []) + [
            dict(line, index=line["index"] + 10**9 * hasattr(self, "early"))
            for line in self.c.harvest()
        ]
        return dict(
            options=vars(self.given),
            events=[dict(event) for event in self.events],
            access=sorted(lines, key=lambda line: line["index"]),
            sequences=self.sequences,
            network=list(self.c.lossy)[1:],
        )
