"""An expiry with a threshold of zero leaves no delete file, and so no hidden row."""

from collections.abc import Callable, Iterator

from model import Fields


def listings(events: dict[str, list[Fields]]) -> list[Fields]:
    return [e for e in events["read"] if e["what"] == "deletes" and e["outcome"] == "ok"]


def erasures(events: dict[str, list[Fields]]) -> Iterator[tuple[Fields, set[str]]]:
    """Each that was confirmed, with the delete files that its table was seen to have before it."""
    seen = listings(events)
    for event in events["write"]:
        s = event["s"]
        if s["op"] == "expire" and (s["age"], s["last"], event["outcome"]) == (0, 1, "ok"):
            earlier = [e for e in seen if e["names"] == [s["t"]] and e["end"] < event["start"]]
            yield event, {row[0] for e in earlier for row in e["rows"]}


def unerased(
    events: dict[str, list[Fields]], show: Callable[[Fields], str]
) -> Iterator[tuple[str, str, str]]:
    seen = listings(events)
    for expiry, gone in erasures(events):
        for later in seen:
            if later["start"] > expiry["end"] and gone & {row[0] for row in later["rows"]}:
                yield "TB39", "a delete file outlived an erasure", f"{show(expiry)}; {show(later)}"
