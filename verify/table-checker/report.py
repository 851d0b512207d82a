"""Prints the verdict on a record."""

import collections
import re

import erasure
from judge import Judge
from model import Fields
from spoilings import spoilings


def report(record: Fields) -> int:
    judge = Judge(record)
    events, count = (
        judge.events,
        lambda things: ", ".join(
            f"{n} {name}" for name, n in collections.Counter(things).most_common()
        ),
    )
    print(
        f"{len(events['write'])} writes ({count(e['outcome'] for e in events['write'])}); {len(events['read'])} reads ({count(e['outcome'] for e in events['read'])}); "
        f"{len(events['status'])} statuses; {len(events['cancel'])} cancels; {count(e['verb'] + ' ' + e['outcome'] for e in events['follow'])}"
    )
    print(
        f"{len(judge.commits)} commits ({count(c['s']['op'] for c in judge.commits)}), {len(record['sequences']) - len(set(record['sequences'].values()))} of them in another's snapshot; jobs: {count(line.get('outcome') or line['state'] for line in judge.ends.values())}"
    )
    print(
        f"{len(events['fault'])} faults ({count(e['how'] + ' ' + re.sub('^[a-e]$', 'scheduler', e['names'][0]).rstrip('12') for e in events['fault'])}); "
        "to schedulers, {} lost replies, {} late requests and {} doubled".format(*record["network"])
    )
    print(
        f"{len({row[0] for e in erasure.listings(events) for row in e['rows']})} delete files seen; "
        f"{sum(bool(gone) for _, gone in erasure.erasures(events))} erasures after some; "
        f"{sum(c.get('precedes', False) for c in judge.commits)} transactions came before an earlier insert"
    )
    kinds = collections.defaultdict(list)
    for promise, what, detail in judge.found:
        kinds[promise, what].append(detail)
    for (promise, what), details in kinds.items():
        print(
            f"BROKEN {promise}: {what} ({len(details)})",
            *[f"    {detail}"[:1500] for detail in details[:3]],
            sep="\n",
        )
    missed, tried = [], 0
    for name, promises, spoil in spoilings(judge):
        spoiled = dict(
            record,
            events=[dict(event) for event in record["events"]],
            access=[dict(line) for line in record["access"]],
        )
        spoil(spoiled)
        tried, known = tried + 1, {str(each) for each in judge.found}
        if not any(
            each[0] in promises.split() and str(each) not in known for each in Judge(spoiled).found
        ):
            missed.append(name)
    for event in events["error"]:
        print("ERROR", event["text"])
    print(
        f"{len(judge.found)} violations of {len(kinds)} kinds; caught {tried - len(missed)} of {tried} spoiled records"
        + f", missed {missed}" * bool(missed)
        + "; the run did not finish" * (not events["done"])
    )
    return 1 if judge.found else 2 if missed or events["error"] or not events["done"] else 0
