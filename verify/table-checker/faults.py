"""The faults, each noted in the record with its start and its end."""

import os
import random
import shutil
import signal
import threading

from recorder import Recorder
from relays import now
from rig import send


class Faults:
    def __init__(self, recorder: Recorder) -> None:
        self.c, self.given, self.stop = recorder.c, recorder.given, recorder.stop
        self.note, self.events = recorder.note, recorder.events
        self.store_lock = threading.Lock()

    def harm(self, r: random.Random, slot: int, names: list[str], how: str | None = None) -> None:
        c, start, how = (
            self.c,
            now(),
            how or r.choice(["kill", "kill", "pause", "pause", "hold", "reset", "one way"]),
        )
        event, wait = (
            self.note("fault", start, how=how, names=names),
            lambda: self.stop.wait(r.choice([0.5, 2, 4, 7, 13])),
        )
        event["end"] = 1e18
        if how in ("kill", "empty disk", "old disk"):
            c.kill(*names)
            c.harvest()
            for name in names * (how != "kill"):
                shutil.rmtree(f"{c.dir}/{name}")
                if how == "old disk" and os.path.exists(f"{c.dir}/{name}.old"):
                    shutil.copytree(f"{c.dir}/{name}.old", f"{c.dir}/{name}")
            self.stop.wait(r.choice([0, 0, 1, 4]))
            c.start(*names)
        elif how == "pause":
            victims = [c.nodes[name] for name in names] + (
                c.children(*names) if names[0] in c.gateways and r.random() < 0.6 else []
            )
            send(victims, signal.SIGSTOP)
            wait()
            send(victims, signal.SIGCONT)
        else:
            way = r.random() < 0.5
            c.cut(
                slot,
                names[0],
                2 if how == "reset" else 1,
                how != "one way" or way,
                how != "one way" or not way,
            )
            wait()
            c.cut(slot)
        event["end"] = now()

    def rest(self, r: random.Random) -> bool:
        """Waits between faults, and longer on a slow machine, so that the clients get some work done. True if the run is over."""

        def done() -> int:
            return sum(event.get("outcome") == "ok" for event in self.events)

        goal, latest = done() + r.uniform(20, 120) * self.given.calm, now() + 45 * self.given.calm
        self.stop.wait(r.uniform(3, 12) * self.given.calm)
        while done() < goal and now() < latest and not self.stop.wait(0.5):
            pass
        return self.stop.is_set()

    def harm_schedulers(self, r: random.Random) -> None:
        c = self.c
        with self.store_lock:
            leader = c.leader()
        if r.random() < 0.4:
            name = r.choice(c.members)
            c.copy_disk(name, f"{c.dir}/{name}.old")
        if self.rest(r):
            return
        some = sorted(c.members, key=lambda m: r.random() - 0.7 * (m == leader))
        few, choice = some[: r.randint(1, len(some) // 2)], r.random()
        if choice < 0.25:
            with (
                self.store_lock
            ):  # A wrong bucket and a wrong log at once are beyond what is promised.
                c.leader()
                self.harm(r, 0, few, r.choice(["empty disk", "old disk", "old disk"]))
                c.leader()
        elif choice < 0.35:
            self.harm(
                r, 0, some[: r.randint(len(some) // 2 + 1, len(some))], r.choice(["kill", "pause"])
            )
        else:
            self.harm(r, 0, few)

    def harm_children(self, r: random.Random, what: str, parents: list[str]) -> None:
        victims = self.c.children(*parents)
        victims, how = (
            r.sample(victims, min(len(victims), r.randint(1, 3))),
            r.choice(["kill", "pause", "pause"]),
        )
        event = self.note("fault", now(), how=how, names=[what])
        if how == "kill":
            send(victims, signal.SIGKILL)
        else:
            victims = [
                each for each in victims if each.is_running() and each.status() != "stopped"
            ]  # The host freezes idle workers itself.
            send(victims, signal.SIGSTOP)
            self.stop.wait(r.choice([2, 6, 13]))
            send(victims, signal.SIGCONT)
        event["end"] = now()

    def harm_gateways(self, r: random.Random) -> None:
        if not self.rest(r) and not self.rest(r):
            self.harm_children(r, "planners", self.c.gateways) if r.random() < 0.4 else self.harm(
                r, 1, r.sample(self.c.gateways, r.choice([1] * 6 + [2]))
            )

    def harm_others(self, r: random.Random) -> None:
        c, what = (
            self.c,
            r.choice(
                ["workers", "workers", "host", "platform", "store", "store"]
                + ["bucket", "bucket"] * self.given.old_bucket
            ),
        )
        if self.rest(r):
            return
        if what == "workers":
            self.harm_children(r, what, c.hosts)
        elif what == "bucket":
            own, old = f"{c.dir}/store", f"{c.dir}/store.old"
            c.copy_disk("store", old, link=True)
            self.stop.wait(r.uniform(0, 8))
            with self.store_lock:
                event = self.note("fault", now(), how="old bucket", names=["store"])
                event["end"] = 1e18
                c.kill("store")
                os.rename(own, own + ".own")
                os.rename(old, own)
                c.start("store")
                self.stop.wait(r.uniform(0.3, 5))
                c.kill("store")
                shutil.rmtree(own)
                os.rename(own + ".own", own)
                c.start("store")
                event["end"] = now()
        else:
            self.harm(r, 2, [r.choice(c.hosts) if what == "host" else what])
