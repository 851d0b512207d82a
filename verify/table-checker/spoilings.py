"""Faults that are planted in a sound record, to show that the judge finds them."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import erasure
import model
from judge import Judge
from model import Fields, Row

Spoiler = Callable[[Fields], object]


def refused_retry(s: Fields, time: float) -> list[Fields]:
    """A try that failed before the first commit, and a retry that is refused for newer work."""
    send = dict(kind="write", user="ana", via="gateway", outcome="failed")
    send.update(s=dict(s, n=0, key="key/0"), options={"deadline": "1ms"})
    return [
        dict(send, tag=10**9, start=0, end=1, why="deadline"),
        dict(
            send,
            tag=10**9 + 1,
            start=time,
            end=time + 1,
            why="since an earlier try of this key failed",
        ),
    ]


def spoilings(judge: Judge) -> Iterator[tuple[str, str, Spoiler]]:
    """Each yields the promises of which one must break, and a function that spoils a copy of the record."""
    record, commits = judge.record, judge.commits
    place = {id(event): at for at, event in enumerate(record["events"])}

    def change(event: Fields, **fields: Any) -> Spoiler:
        return lambda r: r["events"][place[id(event)]].update(fields)

    def add(*events: Fields) -> Spoiler:
        return lambda r: r["events"].extend(events)

    def pick(things: Iterable[Any]) -> Any:
        return next(iter(things), None)

    sure = [
        c
        for c in commits
        if c["send"]["outcome"] == "ok" and len(judge.tries[c["send"]["tag"]]) == 1
    ]
    last = max(event["end"] for event in record["events"] if event["end"] < 1e18) + 1

    def read(start: float, end: float, user: str = "ana", **tables: Sequence[Row]) -> Fields:
        return dict(
            kind="read",
            what="tables",
            names=list(tables),
            user=user,
            via="gateway",
            start=start,
            end=end,
            outcome="ok",
            rows=[[t, *row[:4]] for t, rows in tables.items() for row in rows],
        )

    def again(c: Fields) -> Spoiler:
        return lambda r: r["access"].extend(
            dict(line, job="t_twin", index=10**10)
            for line in (judge.starts[c["job"]], judge.ends[c["job"]])
        )

    def later(event: Fields, **fields: Any) -> Spoiler:
        return add({**event, "tag": 10**9, "start": last, "end": last + 1, **fields})

    def rows(at: int, t: str) -> Sequence[Row]:
        return judge.states[at][t]["rows"]

    if c := pick(
        c
        for c in sure
        if c["s"]["op"] == "insert" and c["s"]["t"] == "e" and len(c["s"]["rows"]) > 1
    ):
        final, own, send = rows(-1, "e"), {row[0] for row in c["s"]["rows"]}, c["send"]
        yield (
            "a lost insert",
            "TB4 TB3",
            add(read(last, last + 1, e=[row for row in final if row[0] not in own])),
        )
        yield (
            "half of an insert",
            "TB4",
            add(
                read(
                    send["start"],
                    send["end"],
                    e=[row for row in rows(c["at"], "e") if row[0] != min(own)],
                )
            ),
        )
        yield "a doubled insert", "TB4", add(read(last, last + 1, e=[*final, *c["s"]["rows"]]))
        yield (
            "a stale read",
            "TB3",
            add(read(send["end"] + 0.001, send["end"] + 1, e=rows(c["at"] - 1, "e"))),
        )
        yield (
            "a read of the future",
            "TB4",
            add(read(send["start"] - 1, send["start"] - 0.001, e=rows(c["at"], "e"))),
        )
        yield (
            "a confirmed write with no commit",
            "TB3",
            lambda r, c=c: r.update(
                access=[line for line in r["access"] if line.get("job") != c["job"]]
            ),
        )
        yield (
            "a conflict of a plain insert",
            "TB6",
            later(
                send, s={**c["s"], "key": "new"}, outcome="failed", why="TRANSACTION_CONFLICT: x"
            ),
        )
        yield (
            "a deleted file",
            "TB8",
            later(
                send,
                s={**c["s"], "key": "new"},
                outcome="failed",
                why="_mayfly/jobs/t_1/1.parquet is missing",
            ),
        )
    if c := pick(
        c for c in sure if c["s"]["op"] == "update" and c["count"] and "key" not in c["s"]
    ):
        t, send = c["s"]["t"], c["send"]
        yield (
            "a failed write that commits",
            "GW3 TB7",
            change(send, outcome="failed", why="USER_CANCELED: canceled"),
        )
        yield "a wrong count", "TB4", change(send, count=c["count"] + 1)
        yield "a send that commits twice", "GW1 DJ3", again(c)
        yield (
            "reads that go back",
            "TB3",
            add(
                read(send["start"], send["end"] - 0.002, **{t: rows(c["at"], t)}),
                read(send["end"] - 0.001, send["end"], **{t: rows(c["at"] - 1, t)}),
            ),
        )
        yield (
            "a confirmed cancel of a commit",
            "AN3",
            add(dict(kind="cancel", job=c["job"], state="CANCELLED", start=0, end=1)),
        )
        yield (
            "a status that goes back",
            "DJ7",
            add(
                *[
                    dict(
                        kind="status",
                        job=c["job"],
                        state=state,
                        start=last + 2 * at,
                        end=last + 2 * at + 1,
                    )
                    for at, state in enumerate(["SUCCEEDED", "RUNNING"])
                ]
            ),
        )
        yield (
            "a forgotten job",
            "B5",
            add(dict(kind="status", job="t_lost", state="UNKNOWN", start=last, end=last)),
        )
    for one, other in itertools.pairwise(
        c for c in commits if "a" in {step.get("t") for step in model.steps(c["s"])} and c["count"]
    ):
        if one["s"]["op"] in ("update", "merge") and other["s"]["op"] != "txn" and other in sure:
            lost = model.apply(other["s"], judge.states[one["at"] - 1])[0]["a"]["rows"]
            if all(lost != state["a"]["rows"] for state in judge.states):
                yield (
                    "a lost update",
                    "TB4",
                    add(read(other["send"]["end"] + 0.001, other["send"]["end"] + 1, a=lost)),
                )
                break
    for c in sure:
        both = [t for t in model.LAYOUT if rows(c["at"], t) != rows(c["at"] - 1, t)]
        if len(both) == 2 and rows(c["at"], both[0]) and rows(c["at"] - 1, both[1]):
            yield (
                "half of a transaction",
                "TB2",
                add(
                    read(
                        c["send"]["start"],
                        c["send"]["end"],
                        **{both[0]: rows(c["at"], both[0]), both[1]: rows(c["at"] - 1, both[1])},
                    )
                ),
            )
            break
    if c := pick(c for c in sure if "key" in c["s"] and c["s"].get("t") == "e"):
        yield "a key that commits twice", "KY1", again(c)
        yield "a repeat with another count", "KY2", later(c["send"], repeat=True, count=99)
        yield (
            "a repeat that does not say so",
            "KY2",
            lambda r, c=c: [later(c["send"], repeat=False)(r) for _ in range(2)],
        )
        yield (
            "a refused repeat",
            "KY2",
            later(
                c["send"], outcome="failed", why="the key was spent by job t_1 on another statement"
            ),
        )
        yield (
            "another statement under a spent key",
            "KY4",
            later(c["send"], repeat=True, s={**c["s"], "n": 0}),
        )
    if c := pick(
        c for c in sure if "key" in c["s"] and any(surely for _, surely in judge.undoings(c))
    ):
        yield "a repeat of undone rows", "KY5", later(c["send"], repeat=True)
    for name, s in {
        "another partition": dict(op="overwrite", t="a", rows=[[1, 99, 0, 0]]),
        "rows that it reads": dict(op="update", t="a", w=["all"], also=""),
    }.items():
        yield f"a retry refused for {name}", "KY3", add(*refused_retry(s, last))
    yield "a wrong view", "MV1", add(read(last, last + 1, ma=[(1, 0, 0, -1)]))
    yield (
        "a wrong snapshot",
        "TB23",
        add(dict(read(last, last + 1, b=[]), what="travel", rows=[[1, 0, 0, -1]])),
    )
    refreshes = [c for c in commits if c["s"].get("view") == "me"]
    if stale := pick(
        (refresh["send"]["end"], model.view_rows("me", judge.states[c["at"] - 1]))
        for earlier, refresh in itertools.pairwise(refreshes)
        if refresh in sure
        for c in sure
        if earlier["at"] < c["at"]
        and c["send"]["end"] < refresh["send"]["start"]
        and model.view_rows("me", judge.states[c["at"] - 1])
        != model.view_rows("me", judge.states[c["at"]])
    ):
        end, old = stale
        others = [event for event in record["events"] if "me" not in event.get("names", [])]
        reads = [read(0, last, me=[]), read(end + 0.001, end + 1, me=old)]
        yield (
            "a stale refresh beside a long read",
            "MV1",
            lambda r: r.update(events=others + reads),
        )
    if pair := pick(
        (one, other)
        for before, one, other in zip(commits, commits[1:], commits[2:], strict=False)
        if judge.number(before) != judge.number(one) == judge.number(other)
        and one["s"]["op"] == other["s"]["op"] == "insert"
    ):
        t = pair[0]["s"]["t"]
        travel, start = dict(read(last, last + 1, **{t: []}), what="travel"), pair[0]["at"] - 1
        yield (
            "a group's snapshots in two orders",
            "TB23",
            add(*[dict(travel, rows=[*rows(start, t), *c["s"]["rows"]]) for c in pair]),
        )
    if gone := pick(files for _, files in erasure.erasures(judge.events) if files):
        listing = dict(read(last, last + 1, a=[]), what="deletes", rows=[[min(gone)]])
        yield "a delete file after an erasure", "TB39", add(listing)
    if c := pick(c for c in commits if c.get("precedes")):
        yield (
            "a transaction before inserts that were confirmed before it began",
            "TB4",
            change(c["send"], start=c["send"]["end"] - 0.001 if c in sure else last),
        )
    if commits:
        yield "a read with no right", "RI1", add(read(0, 1, "eve", e=[]))
    if c := pick(
        c
        for c in commits
        if c["s"].get("t") == "e" and not model.may(judge.states[c["at"] - 1], "INSERT")
    ):
        yield (
            "a write after a revoke",
            "RI3",
            lambda r, c=c: [
                line.update(user="eve") for line in r["access"] if line.get("job") == c["job"]
            ],
        )
        yield (
            "members that disagree",
            "RE1",
            lambda r, c=c: r["access"].append(dict(judge.ends[c["job"]], state="FAILED")),
        )
