"""Judges the record of copies.py, and then copies of it with one planted fault each."""

import copy
from collections import Counter
from collections.abc import Callable, Iterator

from copies import TABLES
from model import Fields

Rows = list[list]


def broken_in(read: Fields, events: list[Fields]) -> Iterator[str]:
    rows = Counter(map(tuple, read["rows"]))
    since = max(
        [e["start"] for e in events if e["kind"] == "restore" and e["start"] < read["start"]],
        default=0,
    )
    writes = [e for e in events if e["kind"] == "write" and e["start"] < read["end"]]
    confirmed = [e for e in writes if e["outcome"] == "ok" and since < e["end"] < read["start"]]
    files = {t: {k for name, k, _ in rows if name == t} for t in [*TABLES, "sums"]}
    deleted = {e["k"] for e in writes if e["op"] == "delete"}
    if twice := [row for row, count in rows.items() if count > 1]:
        yield f"LD1 a file is there twice: {twice[:5]}"
    for t in TABLES:
        if apart := files[t] ^ {k for name, k, _ in rows if name == f"{t}$loads"}:
            yield f"LD2 the record and the rows of {t} differ in the files {apart}"
        lacking = {(k, j) for k in files[t] for j in range(3) if (t, k, j) not in rows}
        if lacking := lacking - {(k, 0) for k in deleted if t == "erased"}:
            yield f"LD3 {t} has only part of a file: it lacks {lacking}"
        # A roll-back with no known outcome may land at any time until the faults are over.
        undone = max(
            [
                e["end"] + 1e9 * (e["outcome"] == "unknown" and not read["settled"])
                for e in writes
                if e["op"] == "rollback" and t == "back"
            ],
            default=0,
        )
        began = [e["start"] for e in confirmed if t in e.get("tables", []) and e["start"] > undone]
        due = {e["k"] for e in events if e["kind"] == "put" and e["end"] < max(began, default=0)}
        if missed := due - files[t]:
            yield f"LD4 a load of {t} succeeded without the files {missed}"
    if back := [e["k"] for e in confirmed if e["op"] == "delete" and ("erased", e["k"], 0) in rows]:
        yield f"LD5 erased rows have returned: {back}"
    if any(name == "sums" and n != 3 for name, _, n in rows) or (
        read["settled"] and files["sums"] != files["back"]
    ):
        yield "LD6 the view is not its query's answer"


def looks(events: list[Fields]) -> list[Fields]:
    return [e for e in events if e["kind"] == "read" and e["outcome"] == "ok"]


def without(*names: str, j: int | None = None) -> Callable[[Rows], Rows]:
    return lambda rows: [r for r in rows if r[0] not in names or j not in (None, r[2])]


SPOILINGS: dict[str, Callable[[Rows], Rows]] = {
    "LD1": lambda rows: rows + rows[:1],
    "LD2": without("erased$loads"),
    "LD3": without("back", j=1),
    "LD4": without("erased", "erased$loads"),
    "LD5": lambda rows: rows + [["erased", k, 0] for name, k, _ in rows if name == "erased$loads"],
    "LD6": without("sums"),
}


def report(record: Fields) -> int:
    events = record["events"]
    counts = Counter(f"{e.get('op', e['kind'])} {e.get('outcome', '')}".strip() for e in events)
    print(", ".join(f"{what}: {count}" for what, count in sorted(counts.items())))
    broken = [each for read in looks(events) for each in broken_in(read, events)]
    broken += [
        f"LD7 a {e['op']} failed with no fault: {e['why']}"
        for e in events
        if e.get("last") and e["outcome"] != "ok"
    ]
    errors = [e["text"] for e in events if e["kind"] == "error"]
    settled = [read for read in looks(events) if read["settled"]]
    print(*broken[:20], *errors, sep="\n")
    if broken or errors or len(settled) < 2:
        return 1 if broken else 2
    caught = 0
    for promise, spoil in SPOILINGS.items():
        read = copy.copy(settled[0])
        read["rows"] = spoil(read["rows"])
        caught += any(each.startswith(promise) for each in broken_in(read, events))
    print(f"Every promise held, and {caught} of {len(SPOILINGS)} planted faults were caught.")
    return 0 if caught == len(SPOILINGS) else 2
