"""The one case in which the serial order is not that of the commits.

A transaction that only appends to a table may come before appends that committed while it ran, if
those used none of the tables that it writes. The rows of e never change, so the value that such a
transaction has stored there shows which of them it read.
"""

import model
from model import Fields


def may_follow(commit: Fields, transaction: Fields) -> bool:
    """Whether an earlier commit's rows in e may count as added after a transaction's."""
    steps, written = model.steps(commit["s"]), {each.get("t") for each in transaction["s"]["steps"]}
    if commit["count"] is None or not any(step.get("t") == "e" for step in steps):
        return True
    used = {step.get("from") for step in steps} | {
        step.get("t") for step in steps if step.get("t") != "e" or step["op"] == "total"
    }
    send = commit["send"]
    was_confirmed = send["outcome"] == "ok" and send["end"] < transaction["send"]["start"]
    return not (was_confirmed or (used - {None}) & written)


def as_it_read(commits: list[Fields], states: list[Fields], reads: list[Fields]) -> Fields:
    """The last commit's statement. If it began with a total of older rows of e, that names them."""
    s = commits[-1]["s"]
    first = model.steps(s)[0]
    if (s["op"], first["op"], first.get("t")) != ("txn", "total", "e"):
        return s
    stored = {
        row[4]
        for read in reads
        if read.get("last") and read["outcome"] == "ok"
        for row in read["rows"]
        if list(row[:2]) == ["e", first["n"] * 10]
    }
    for at in reversed(range(len(commits))):
        rows = states[at]["e"]["rows"]
        if model.total(first, rows) in stored:
            is_latest = at == len(commits) - 1
            return s if is_latest else dict(s, steps=[dict(first, reads=rows), *s["steps"][1:]])
        if at and not may_follow(commits[at - 1], commits[-1]):
            break
    return s
