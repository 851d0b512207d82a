"""Random statements. Low values of p and k are far more likely than high ones."""

import itertools
import random
import signal
from typing import Any

from model import Fields

numbers = itertools.count(1)


def change(r: random.Random, t: str, op: str | None = None, p: int | None = None) -> Fields:
    n, k = next(numbers), lambda: min(11, int(r.expovariate(0.35)))

    def part() -> int:
        return r.choice([0, 0, 0, 1, 1, 2]) if p is None else p

    op = op or r.choice(
        ["insert"] * 5
        + ["update"] * 4
        + ["merge"] * 3
        + ["delete", "delete", "overwrite", "rewrite", "total"]
        + ["absent", "absent", "total"] * (p is None)
        + ["partition"] * (t in "ad")
        + ["truncate"] * (p is None and r.random() < 0.1)
    )
    low = k()
    w = r.choice(
        [["p", part()], ["pk", part(), k()]]
        + [
            ["k", k()],
            ["k", k()],
            ["ks", low, low + 2],
            ["v", 3, r.randrange(3)],
            ["top"],
            ["old", (n - 150) * 10],
            ["rare", part(), r.randrange(3)],
        ]
        * (p is None)
    )
    s = dict(op=op, t=t, n=n)
    if op in ("insert", "merge", "overwrite"):
        s["rows"] = [
            [n * 10 + i, part(), each, n]
            for i, each in enumerate({k() for _ in range(r.randint(1, 5))})
        ]
    if op == "insert" and t != "e" and r.random() < 0.5:
        # A file hides rows only while most of them stay.
        whole = part()
        s["rows"] = [[n * 10 + i, whole, r.randrange(12), n + i] for i in range(10)]
    if op in ("update", "delete", "total", "rewrite"):
        s["w"] = w
    if op in ("total", "absent", "partition"):
        s.update(p=part(), k=k())
    if op == "update":
        s["also"] = r.choice(["", "", "k"] + ["p"] * (p is None) + ["x", "x"] * (t == "c"))
    if op == "merge":
        s["p"] = p if p is not None else r.choice([None, None, part()])
    return s


def plain(op: str, **more: Any) -> Fields:
    return dict(op=op, n=next(numbers), **more)


def transaction(r: random.Random) -> Fields:
    t, u = r.sample("abc", 2)
    gone = change(r, t, "delete")

    def any_but(table: str, *ops: str) -> Fields:
        """A transaction that reads a table and only appends to it may precede an insert that has committed first. The judge can tell that only on e, whose rows never change."""
        while (s := change(r, table))["op"] in ("total", "absent", *ops):
            pass
        return s

    copy = plain("copy", t=u, of=gone["w"], **{"from": t})
    return plain(
        "txn",
        steps=r.choice(
            [
                [plain("copy", t=r.choice([u, "e"]), of=gone["w"], **{"from": t}), gone],
                [any_but(t), any_but(u)],
                [any_but(t, "insert"), change(r, t), any_but(u)],
                [change(r, t), any_but(t, "insert"), copy, gone],
                [any_but(t), change(r, t, "insert"), change(r, "e", "insert")],
                [change(r, "e", "insert"), change(r, "e", "insert")],
                [change(r, "e", "total"), change(r, r.choice([t, "e"]), "insert")],
                [change(r, "e", "total"), any_but(u)],
                [any_but("a"), right(r)],
            ]
        ),
    )


def right(r: random.Random) -> Fields:
    right, to = r.choice(
        [
            (right, to)
            for right in ("SELECT", "INSERT")
            for to in ("eve", "eve", "ROLE guests", "PUBLIC")
        ]
        + [("guests", "eve")] * 2
    )
    return plain(
        r.choice(["grant", "revoke"] + ["revoke", "revoke"] * (to == "PUBLIC")), right=right, to=to
    )


def mishap(r: random.Random, via: str = "gateway") -> Fields:
    if r.random() > 0.15:
        return {}
    if via == "gateway":
        return r.choice(
            [
                dict(cancel=r.randrange(3)),
                dict(leave=r.randrange(1, 3)),
                dict(deadline=f"{r.randrange(50, 1500)}ms"),
            ]
        )
    return dict(
        interrupt=(
            r.uniform(0.5, 4),
            int(r.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])),
        )
    )
