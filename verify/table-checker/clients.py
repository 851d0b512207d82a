"""One step of each kind of client."""

import argparse
import random
import time
from collections.abc import Callable

import model
from model import Fields
from recorder import TEAM, Recorder
from relays import now
from rig import Cluster
from statements import change, mishap, plain, right, transaction


class Clients(Recorder):
    def __init__(self, cluster: Cluster, given: argparse.Namespace) -> None:
        super().__init__(cluster, given)
        self.keyed, self.detached = [], []

    def writer(self, r: random.Random, tables: str, p: int | None = None) -> None:
        self.write(r, change(r, r.choice(tables), p=p), **(mishap(r) if p is None else {}))
        self.stop.wait(r.random() * (0.5 if p is None else 2))

    def commander(self, r: random.Random) -> None:
        s = transaction(r) if r.random() < 0.7 else change(r, r.choice("abc"))
        if self.detached and r.random() < 0.1:
            self.follow(r.choice(self.detached), "wait")
        elif r.random() < 0.25:
            first = self.write(r, s, detach=True)
            if first.get("job"):
                self.detached.append(first)
                self.race(
                    lambda: self.follow(first, "wait", **mishap(r, "command")), r.randint(1, 2)
                )
        else:
            self.write(r, s, via="command", **mishap(r, "command"))
        self.stop.wait(r.random() * 2)

    def race(self, work: Callable[..., object], count: int) -> None:
        for thread in [self.thread(work) for _ in range(count)]:
            thread.join()

    def resumer(self, r: random.Random) -> None:
        s = transaction(r) if r.random() < 0.2 else change(r, r.choice("abc"))
        if r.random() < 0.5:
            s["key"] = f"key/{s['n']}"
        first = self.write(
            r,
            s,
            r.choice(["ana", "bo"]),
            deadline=f"{int(r.choice([200, 500, 1200]) * (0.5 + r.random()))}ms",
        )
        if (
            first["outcome"] == "failed"
            and first.get("job")
            and (self.c.ask("GET", f"/v1/jobs/{first['job']}")[1].get("resume") or {})
        ):

            def again() -> None:
                if "key" in s and r.random() < 0.6:
                    self.write(r, s, r.choice([first["user"]] * 3 + TEAM), **mishap(r))
                else:
                    self.follow(first, "resume", "--deadline", "10m", **mishap(r, "command"))

            self.race(again, r.randint(1, 3))
            self.race(again, r.random() < 0.4)

    def keyer(self, r: random.Random) -> Fields | None:
        if self.keyed and r.random() < 0.3:
            s = r.choice(self.keyed)
            if r.random() < 0.2:
                s = dict(change(r, "e", "insert"), key=s["key"])
            return self.write(r, s)
        s = change(r, "e", "insert") if r.random() < 0.5 else change(r, r.choice("abc"))
        choice = r.random()
        if choice < 0.06:
            s = transaction(r)
        elif choice < 0.16:
            s = r.choice(
                [
                    plain(r.choice(["add", "remove", "replace"]), t="c"),
                    plain("refresh", view="ma"),
                    right(r),
                ]
            )
        elif choice < 0.3:
            s = dict(transaction(r), bare=True)
        s["key"] = f"key/{s['n']}"
        self.keyed.append(s)

        def one() -> None:
            via = "command" if s["op"] == "txn" or r.random() < 0.05 else "gateway"
            time.sleep(r.random() * 0.5)
            self.write(r, s, r.choice(["ana"] + TEAM), via, **mishap(r, via))

        self.race(one, r.randint(1, 3))

    def crowd(self, r: random.Random) -> None:
        """Inserts that arrive together, so that they share snapshots, while some are cancelled, denied or run out of time."""
        t = r.choice("eeec")

        def one() -> None:
            s, user = change(r, t, "insert"), r.choice(TEAM + ["eve"] * (t == "e"))
            if user != "eve" and r.random() < 0.3:
                s["key"] = f"key/{s['n']}"
                self.keyed.append(s)
            self.write(r, s, user, **(mishap(r) or mishap(r)))

        self.race(one, 7)
        self.stop.wait(r.random() * (1 if self.given.only else 10))

    def reader(self, r: random.Random) -> None:
        choice = r.random()
        if choice < 0.15:
            self.read(r, "star", "SELECT * FROM c", names=["c"])
        elif choice < 0.25:
            self.list_delete_files(r, r.choice("abcd"))
        elif choice < 0.4:
            t = r.choice("abde")
            self.read(r, "count", f"SELECT count(*) FROM {t}", names=[t])
        else:
            self.read_tables(
                r,
                r.sample([*model.LAYOUT, *model.VIEWS], r.choice([1, 2, 4, 8])),
                via="command" if r.random() < 0.04 else "gateway",
            )

    def list_delete_files(self, r: random.Random, t: str) -> None:
        self.read(r, "deletes", f'SELECT file_path FROM "{t}$files" WHERE content = 1', names=[t])

    def keeper(self, r: random.Random) -> None:
        if r.random() < 0.55:
            self.write(
                r,
                plain(
                    "optimize",
                    t=r.choice("aabcdde"),
                    **r.choice([{}, {}, {"w": ["p", r.randrange(3)]}]),
                ),
                **mishap(r),
            )
        else:
            t, age, last = r.choice("aabbce"), r.choice([0, 0, 5, 20]), r.choice([1, 1, 3])
            self.list_delete_files(r, t)
            self.write(r, plain("expire", t=t, age=age, last=last), **mishap(r))
            self.list_delete_files(r, t)

    def refresher(self, r: random.Random) -> None:
        view = r.choice(list(model.VIEWS))
        self.race(
            lambda: self.write(r, plain("refresh", view=view), **mishap(r)), r.choice([1, 1, 2])
        )
        self.read_tables(r, [view])

    def definer(self, r: random.Random) -> None:
        op = r.choice(
            ["rollback"] * 4
            + ["layout", "layout", "add", "add", "remove", "replace", "away", "comment"]
            + ["mode", "mode"]
        )
        if op == "rollback":
            t = r.choice("bc")
            ids = self.read(
                r,
                "snapshots",
                f'SELECT snapshot_id, manifest_list FROM "{t}$snapshots" ORDER BY committed_at DESC LIMIT 4',
                names=[t],
            ).get("rows")
            if ids:
                snapshot, manifests = r.choice(ids)
                old = self.read(
                    r,
                    "travel",
                    f"SELECT {model.COLUMNS} FROM {t} FOR VERSION AS OF {snapshot}",
                    names=[t],
                    snapshot=snapshot,
                )
                if old["outcome"] == "ok":
                    self.write(
                        r,
                        plain(
                            op,
                            t=t,
                            snapshot=snapshot,
                            seen=old["rows"],
                            maker=manifests.split("/jobs/")[1].split("/")[0],
                        ),
                    )
        elif op == "mode":
            kinds = r.sample(["delete", "update", "merge"], r.randint(1, 3))
            mode = r.choice(["merge-on-read"] * 3 + ["copy-on-write"])
            self.write(r, plain(op, t="c", kinds=kinds, mode=mode))
        else:
            self.write(
                r,
                plain(
                    op,
                    t="c",
                    **({"by": r.choice([["p"], ["k"], ["p", "k"], []])} if op == "layout" else {}),
                ),
            )
        while op == "away" and not self.c.closed:
            back = self.write(r, plain("back", t="c"))
            if back["outcome"] == "ok" or "TABLE_NOT_FOUND" in back["why"]:
                break
        self.stop.wait(r.random() * 2)

    def granter(self, r: random.Random) -> None:
        self.write(r, right(r))
        self.stop.wait(r.random())

    def guest(self, r: random.Random) -> None:
        self.read_tables(r, ["e"], user="eve") if r.random() < 0.35 else self.write(
            r, change(r, "e", "insert"), "eve"
        )
        self.stop.wait(r.random() * 0.7)

    def canceller(self, r: random.Random) -> None:
        self.stop.wait(r.uniform(2, 12))
        code, jobs = self.c.ask("GET", "/v1/jobs?limit=10")
        jobs = (
            [
                job["id"]
                for job in jobs
                if job["state"] in ("RUNNING", "PUBLISHING") and job["id"].startswith("t_")
            ]
            if code == 200
            else []
        )
        if jobs:
            event = self.note("cancel", now(), job=r.choice(jobs), code=0, state=None)
            code, reply = self.c.ask("POST", f"/v1/jobs/{event['job']}/cancel")
            event.update(code=code, state=reply.get("state"), end=now())

    def watcher(self, r: random.Random) -> None:
        self.stop.wait(0.15)
        if self.jobs:
            job, start = r.choice(self.jobs[-r.choice([3, 10, 10, 3000]) :]), now()
            code, reply, _ = self.c.http(
                r.choice(self.c.members + [self.c.last]), "GET", f"/v1/jobs/{job}", timeout=2
            )
            if code in (200, 404):
                self.note("status", start, job=job, state=reply.get("state", "UNKNOWN"))
