"""Judges a record.

The access logs and the bucket's copies propose one order of the commits. The judge replays that
order on the model, and requires it to explain every count, row, refusal and repeat that a client
got, at some moment of that client's request.
"""

import bisect
import collections
import functools
import itertools
import re
from collections.abc import Iterator, Sequence

import erasure
import loads
import model
from model import Fields, Row

SLACK = 1.0  # Seconds by which a fault's effect may precede or follow its note.
MISSING = "NOT_FOUND|does not exist|not found|created, replaced or dropped"
DEFINITIONS = ("add", "remove", "layout", "mode", "comment", "replace", "away", "back")


def base(rows: Sequence[Row]) -> list[Row]:
    return sorted(tuple(row[:4]) for row in rows)


class Judge:
    def __init__(self, record: Fields) -> None:
        self.record, self.found, self.events = record, [], collections.defaultdict(list)
        for event in record["events"]:
            self.events[event["kind"]].append(event)
        self.writes = {event["tag"]: event for event in self.events["write"]}
        self.tries = collections.defaultdict(
            list
        )  # A send, and the resumes and waits that followed it.
        for event in self.events["write"] + self.events["follow"]:
            self.tries[event["tag"]].append(event)
        self.read_log()
        self.replay()
        self.place_requests()
        self.check_jobs()
        self.found.extend(erasure.unerased(self.events, self.show))

    def broke(self, promise: str, what: str, detail: object) -> None:
        self.found.append((promise, what, detail))

    def show(self, event: Fields) -> str:
        first = self.writes.get(event.get("tag"), event)
        what = (
            f"{event.get('verb', 'send')} {event['tag']} [{model.sql(first['s'])[:260]}] key {first['s'].get('key')}"
            if "tag" in event
            else f"read {event['what']} {event['names']}"
        )
        return (
            f"{what} by {first['user']} ({first['via']}) at {event['start']:.1f} to {event['end']:.1f}: "
            + str(
                {
                    name: event[name]
                    for name in ("outcome", "why", "count", "repeat", "job", "by", "options")
                    if event.get(name) not in (None, "", {})
                }
            )
        )

    def read_log(self) -> None:
        self.starts, self.ends, self.commits, self.of_send, self.of_key = (
            {},
            {},
            [],
            collections.defaultdict(list),
            {},
        )
        for line in self.record["access"]:
            if line["event"] in ("start", "end"):
                known = (self.starts if line["event"] == "start" else self.ends).setdefault(
                    line["job"], line
                )
                if any(
                    known.get(field) != line.get(field)
                    for field in ("index", "user", "state", "outcome", "rows")
                ):
                    self.broke("RE1", "two members logged a job differently", f"{known} and {line}")
        self.tag_of = {
            job: int(tag[1])
            for job, line in self.starts.items()
            if (tag := re.search(r"/\* send (\d+) \*/", line.get("text") or ""))
        }
        numbers = self.record["sequences"]
        for job, line in sorted(
            self.ends.items(), key=lambda end: (end[1]["index"], numbers.get(end[0], 0))
        ):
            if self.events["done"] and (line.get("outcome") == "COMMITTED") != (job in numbers):
                self.broke("TB3", "the bucket's copies and the log disagree about a commit", line)
            if line.get("outcome") == "COMMITTED" and job not in self.starts:
                self.broke("RI17", "a commit has no start line", line)
            if line.get("outcome") != "COMMITTED" or job not in self.tag_of:
                continue
            first = self.writes[self.tag_of[job]]
            s = first["s"]
            commit = dict(
                job=job,
                s=s,
                send=first,
                user=line["user"],
                rows=line.get("rows"),
                index=line["index"],
                at=len(self.commits) + 1,
            )
            if s.get("key") and self.of_key.setdefault(s["key"], commit) is not commit:
                self.broke(
                    "KY1",
                    "a key committed twice",
                    f"{self.of_key[s['key']]['job']} and {job}; {self.show(first)}",
                )
            elif not s.get("key") and self.of_send[first["tag"]]:
                verbs = {event.get("verb") for event in self.tries[first["tag"]]}
                self.broke(
                    "RS6" if "resume" in verbs else "GW1" if first["via"] == "gateway" else "DJ3",
                    "one send committed twice",
                    f"{self.of_send[first['tag']][0]['job']} and {job}; "
                    + "; ".join(map(self.show, self.tries[first["tag"]])),
                )
            self.commits.append(commit)
            self.of_send[first["tag"]].append(commit)
        self.by_job = {commit["job"]: commit for commit in self.commits}

    def replay(self) -> None:
        self.states = [model.first_state()]
        for at in range(len(self.commits)):
            self.order_group(at)
            commit = self.commits[at]
            s, state, snapshot = commit["s"], self.states[-1], None
            if s["op"] == "rollback":
                commit["to"] = self.states_of_snapshot(commit)
                snapshot = self.states[commit["to"][-1]][s["t"]]
                commit["redefines"] = snapshot["x"] != state[s["t"]]["x"]
            if commit["user"] == "eve" and not model.may(state, "INSERT"):
                self.broke("RI3", "a write committed without its right", self.show(commit["send"]))
            try:
                as_run = loads.as_it_read(self.commits[: at + 1], self.states, self.events["read"])
                commit["precedes"] = as_run is not s
                state, commit["count"] = model.apply(as_run, state, snapshot=snapshot)
            except model.Refused as why:
                commit["count"] = None
                self.broke(
                    "TB4",
                    "a statement committed where it could not run",
                    f"{why}; {self.show(commit['send'])}",
                )
            if commit["count"] is not None and commit["count"] != commit["rows"]:
                self.broke(
                    "TB4",
                    "a commit's count is not that of the serial order",
                    f"commit {commit['at']} has {commit['rows']}, right {commit['count']}; {self.show(commit['send'])}",
                )
            self.states.append(state)
        # State i follows the first i commits. It can't exist before each of their sends has begun.
        self.born = list(
            itertools.accumulate((commit["send"]["start"] for commit in self.commits), max)
        )

    def number(self, commit: Fields) -> int | None:
        return self.record["sequences"].get(commit["job"])

    def order_group(self, start: int) -> None:
        """The log gives the inserts of one commit no order, so take it from their snapshots."""
        number = self.number(self.commits[start])
        if number is None or (start and self.number(self.commits[start - 1]) == number):
            return
        group = list(itertools.takewhile(lambda c: self.number(c) == number, self.commits[start:]))
        if len(group) == 1:
            return
        state, t = self.states[-1], model.steps(group[0]["s"])[0]["t"]
        added = {
            c["job"]: base([row for step in model.steps(c["s"]) for row in step.get("rows", [])])
            for c in group
        }
        snapshots_with = collections.Counter()
        for event in self.events["read"]:
            if event["what"] == "travel" and event["outcome"] == "ok" and event["names"] == [t]:
                seen = base(event["rows"])
                jobs = [job for job, rows in added.items() if set(rows) <= set(seen)]
                if seen == base([*state[t]["rows"], *(row for job in jobs for row in added[job])]):
                    snapshots_with.update(jobs)
        group.sort(key=lambda c: -snapshots_with[c["job"]])
        for at, commit in enumerate(group, start):
            self.commits[at], commit["at"] = commit, at + 1

    def states_of_snapshot(self, commit: Fields) -> list[int]:
        """The states that a roll-back's snapshot may be.

        Its list of manifests lies in the folder of a job of its commit, unless an expiry rewrote it.
        An expiry that leaves out hidden rows also makes a snapshot of its own.
        """
        s, numbers = commit["s"], self.record["sequences"]
        alike = [
            at for at, old in enumerate(self.states) if base(old[s["t"]]["rows"]) == base(s["seen"])
        ]
        if s["maker"] in numbers:
            maker, commits = self.by_job[s["maker"]], [self.commits[at - 1] for at in alike if at]
            if maker["s"]["op"] == "expire":
                alike = [
                    c["at"]
                    for c in commits
                    if c["at"] <= maker["at"]
                    and (c["count"] is not None or c["s"]["op"] == "optimize" or c is maker)
                    and any(step.get("t") == s["t"] for step in model.steps(c["s"]))
                ]
            else:
                alike = [c["at"] for c in commits if self.number(c) == self.number(maker)]
        if not alike:
            self.broke(
                "TB23", "a snapshot does not have the rows of its commit", self.show(commit["send"])
            )
        return alike or [0]

    def floor(self, time: float) -> int:
        """The newest state that any client had been shown by then."""
        return max((at for end, at in self.shown if end < time), default=0)

    def window(self, event: Fields) -> list[int]:
        return list(range(self.floor(event["start"]), bisect.bisect(self.born, event["end"]) + 1))

    def place_requests(self) -> None:
        self.shown, self.settled = [], {}
        self.view_rows = functools.cache(lambda view, at: model.view_rows(view, self.states[at]))
        for event in sorted(
            self.events["write"] + self.events["follow"] + self.events["read"],
            key=lambda event: event["start"],
        ):
            if event["outcome"] == "ok":
                self.check_read(event) if event["kind"] == "read" else self.check_success(event)
            elif event["outcome"] == "failed":
                self.check_failure(event)
            elif event.get("odd"):
                self.broke(
                    "GW4",
                    "a gateway gave a status that ends a driver's statement",
                    self.show(event),
                )
            elif event["why"] in ("no end in 150 s", "exit None"):
                self.broke("DJ6", "a statement did not end", self.show(event))
        for commit in self.commits:
            if commit["at"] <= self.floor(commit["send"]["start"]):
                self.broke(
                    "TB4",
                    "a commit is ordered before one that was confirmed before it was sent",
                    self.show(commit["send"]),
                )
        # A long read is judged before the writes that were confirmed while it ran.
        for (view, _), settled in self.settled.items():
            if settled["rows"] not in self.possible_rows(view, settled["at"]):
                self.broke("MV1", "a refresh missed a confirmed change", self.show(settled["by"]))
        firsts = collections.defaultdict(list)
        for event in self.events["write"]:
            if event["outcome"] == "ok" and "key" in event["s"] and not event["repeat"]:
                firsts[event["s"]["key"]].append(event)
        for events in firsts.values():
            if len(events) > 1:
                self.broke(
                    "KY2", "a repeat was not said to be one", "; ".join(map(self.show, events))
                )

    def refreshes(self, view: str, at: int) -> list[Fields]:
        return [commit for commit in self.commits[:at] if commit["s"].get("view") == view]

    def possible_rows(self, view: str, at: int) -> list[list[Row]]:
        """What a view may hold in a state: its query's rows at some moment of its last refresh."""
        refreshes = self.refreshes(view, at)
        if not refreshes:
            return [[]]
        last = refreshes[-1]
        since = max(
            [self.floor(last["send"]["start"])] + [commit["at"] for commit in refreshes[-2:-1]]
        )
        return [self.view_rows(view, moment) for moment in range(since, last["at"])]

    def view_may_hold(self, view: str, at: int, rows: list[Row]) -> bool:
        settled = self.settled.get((view, len(self.refreshes(view, at))))
        return rows == settled["rows"] if settled else rows in self.possible_rows(view, at)

    def check_read(self, event: Fields) -> None:
        names, rows, window = event["names"], event["rows"], self.window(event)
        if event["what"] in ("snapshots", "deletes"):
            return
        if event["what"] == "travel":
            if not any(
                base(state[names[0]]["rows"]) == base(rows)
                for state in self.states[: bisect.bisect(self.born, event["end"]) + 1]
            ):
                self.broke("TB23", "a snapshot has rows that its table never had", self.show(event))
            return
        got = {t: base(row[1:] for row in rows if row[0] == t) for t in names}

        def fits(t: str, at: int) -> bool:
            if t in model.VIEWS:
                return self.view_may_hold(t, at, got[t])
            table = self.states[at][t]
            if table["away"] or event["what"] == "count":
                return not table["away"] and rows == [[len(table["rows"])]]
            if event["what"] == "star":
                right = [
                    (
                        *r[:4],
                        *[r[4][1] if r[4] and r[4][0] == table["x"] else None] * bool(table["x"]),
                    )
                    for r in table["rows"]
                ]
                return event["width"] == 4 + bool(table["x"]) and collections.Counter(
                    map(tuple, rows)
                ) == collections.Counter(right)
            return len(got[t]) == len(table["rows"]) and got[t] == base(table["rows"])

        if fitting := [at for at in window if all(fits(t, at) for t in names)]:
            self.shown.append((event["end"], fitting[0]))
            for view in set(names) & set(model.VIEWS):
                # A read settles the rows of a refresh only if no other refresh explains it.
                turn = len(self.refreshes(view, fitting[0]))
                if turn == len(self.refreshes(view, fitting[-1])):
                    self.settled[view, turn] = dict(rows=got[view], at=fitting[0], by=event)
            if event["user"] == "eve" and not any(
                model.may(self.states[at], "SELECT") for at in window
            ):
                self.broke("RI1", "a read succeeded without its right", self.show(event))
            return
        wrong = [t for t in names if not any(fits(t, at) for at in window)]
        where = f"states {window[:1]} to {window[-1:]}; {self.show(event)}"
        if not wrong:
            self.broke(
                "TB2",
                "a query saw its tables at different commits, or half of a transaction",
                where,
            )
        for t in wrong:
            if t in model.VIEWS:
                self.broke(
                    "MV1",
                    "a view's rows are not those of its last refresh",
                    f"{t} has {got[t]}; {where}",
                )
            elif any(fits(t, at) for at in range(self.floor(event["start"]))):
                self.broke("TB3", "a query missed a confirmed change", f"{t}; {where}")
            else:
                self.broke(
                    "TB4",
                    "a query's rows are those of no state of its time",
                    f"{t} differs by {sorted(set(got[t]) ^ set(base(self.states[self.floor(event['start'])][t]['rows'])))[:8]}; {where}",
                )

    def undoings(self, commit: Fields) -> Iterator[tuple[int, bool]]:
        """Each later commit that replaced or rolled back a table that this one wrote, and whether that surely undid it."""
        written = (
            {step.get("t") for step in model.steps(commit["s"])}
            if commit["count"] is not None or commit["s"]["op"] in ("add", "remove")
            else set()
        )
        for later in self.commits[commit["at"] :]:
            if later["s"].get("t") in written and (
                later["s"]["op"] == "replace" or ("to" in later and later["to"][0] < commit["at"])
            ):
                yield later["at"], "to" not in later or later["to"][-1] < commit["at"]

    def check_success(self, event: Fields) -> None:
        s = self.writes[event["tag"]]["s"]
        commit = (
            self.of_key.get(s["key"])
            if "key" in s
            else self.by_job.get(event.get("by")) or next(iter(self.of_send[event["tag"]]), None)
        )
        if commit is None:
            if s["op"] != "optimize" or event.get("by"):
                self.broke("TB3", "a confirmed write has no commit", self.show(event))
            return
        self.shown.append((event["end"], commit["at"]))
        if commit["s"]["n"] != s["n"]:
            self.broke("KY4", "another statement succeeded under a spent key", self.show(event))
        elif event.get("by") not in (None, commit["job"]) or (
            commit["count"] is not None and event["count"] != commit["count"]
        ):
            self.broke(
                "KY2" if event["repeat"] else "TB4",
                "a write reported another count or job than its commit's",
                f"right {commit['count']} by {commit['job']}; {self.show(event)}",
            )
        elif event["kind"] == "write" and any(
            surely and at <= self.floor(event["start"]) for at, surely in self.undoings(commit)
        ):
            self.broke(
                "KY5", "a repeat succeeded although its rows had been undone", self.show(event)
            )
        elif event["kind"] == "write" and event["repeat"] and commit["send"] is event:
            self.broke(
                "KY2", "the send that committed was told that it changed nothing", self.show(event)
            )

    def check_failure(self, event: Fields) -> None:
        why, window, first = event["why"], self.window(event), self.writes.get(event.get("tag"), {})
        s = first.get("s", {"op": "read"})
        tables = set(event.get("names", [])) | {
            step.get(field) for step in model.steps(s) for field in ("t", "from")
        }
        states, spent = [self.states[at] for at in window], self.of_key.get(s.get("key"))
        during = [
            commit["s"]
            for commit in self.commits[
                self.floor(first.get("start", event["start"])) : bisect.bisect(
                    self.born, event["end"]
                )
            ]
        ]
        rivals = [
            other
            for other in self.events["write"]
            if other is first or ("key" in s and other["s"].get("key") == s["key"])
        ]

        def faults(name: str, how: str | None = None) -> bool:
            return any(
                name in f["names"]
                and how in (None, f["how"])
                and f["start"] - SLACK < event["end"]
                and f["end"] + SLACK > event["start"]
                for f in self.events["fault"]
            )

        if first and any(commit["s"] is s for commit in self.of_send[event["tag"]]):
            tries = self.tries[event["tag"]]
            if (
                all(other["outcome"] == "failed" for other in tries)
                or event.get("verb") == "wait"
                or event.get("job") in self.by_job
            ):
                self.broke(
                    "GW3" if first["via"] == "gateway" else "TB7",
                    "a write that was reported as failed has committed",
                    f"{self.of_send[event['tag']][-1]['job']}; {self.show(event)}",
                )
        if "was spent by job" in why and "on another statement" in why:
            promise, fair = "KY2", spent and spent["s"]["n"] != s["n"]
        elif "was spent by job" in why:
            promise, fair = (
                "KY2",
                spent
                and any(
                    at <= bisect.bisect(self.born, event["end"]) for at, _ in self.undoings(spent)
                ),
            )
        elif "since an earlier try of this key failed" in why:
            promise, fair = "KY3", self.would_undo(event, first, rivals)
        elif "can't be resumed" in why or event.get("verb") == "resume" and re.search("resum", why):
            # A resume starts nothing while its table has another name, so a later one may commit.
            was_away = (
                "c" in tables
                and any(state["c"]["away"] for state in states)
                and re.search(MISSING, why)
            )
            if any(not was_away or c["at"] <= window[0] for c in self.of_send[event["tag"]]):
                self.broke(
                    "RS6",
                    "a resume failed, while another of the same job committed",
                    self.show(event),
                )
            return
        elif re.search(
            "the submit key .statement-.* was used for a different request", why
        ):  # A cancel or a copy of its request has ended it.
            promise, fair = (
                "GW1",
                "cancel" in event.get("options", {})
                or faults("planners", "kill")
                or "c" in tables
                or s["op"] == "rollback"
                or spent
                or (
                    first.get("user") == "eve"
                    and not all(model.may(state, "INSERT") for state in states)
                ),
            )
        elif re.search("cancell?ed", why):
            promise, fair = (
                "DJ6",
                any(
                    self.tag_of.get(cancel["job"]) in [other["tag"] for other in rivals]
                    for cancel in self.events["cancel"]
                )
                or any("cancel" in other["options"] for other in rivals)
                or faults("planners", "kill"),
            )
        elif "planned its statements has gone" in why:
            promise, fair = "DJ6", any("interrupt" in other["options"] for other in rivals)
        elif "deadline" in why:
            promise, fair = "DJ6", any("deadline" in other["options"] for other in rivals)
        elif "planner stopped" in why:
            promise, fair = "GW15", faults("planners", "kill")
        elif (
            spent
            and spent["s"]["n"] == s["n"]
            and event["kind"] == "write"
            and spent["at"] <= self.floor(event["start"])
            and not any(self.undoings(spent))
        ):
            return self.broke(
                "KY2",
                "a repeat "
                + ("by the same user" if spent["user"] == first["user"] else "by another user")
                + " failed",
                self.show(event),
            )
        elif (
            re.search("PERMISSION_DENIED|TABLE_NOT_FOUND", why)
            and first.get("user", event.get("user")) == "eve"
        ):
            promise, fair = (
                "RI10",
                not all(model.may(state, "INSERT" if first else "SELECT") for state in states),
            )
        elif re.search(
            "CONFLICT|while the statement ran|has changed|has been dropped, re|has moved", why
        ):
            inserts = all(step["op"] == "insert" for step in model.steps(s))
            promise, fair = (
                "TB6",
                s["op"] == "optimize" or not ("d" in tables or (inserts and "c" not in tables)),
            )
            jobs = [job for job, tag in self.tag_of.items() if tag == event.get("tag")]
            if fair and first and "key" not in s and len(jobs) < 10:
                promise, fair = "TB5", False
            elif (
                s["op"] in ("add", "remove", "layout", "mode", "comment")
                and sum(each["op"] in DEFINITIONS for each in during) < 10
            ):
                promise, fair = "TB18", False
        elif re.search("[Ss]napshot|INVALID_ARGUMENTS", why) and (
            s["op"] == "rollback" or event.get("what") == "travel"
        ):
            promise, fair = (
                "TB23",
                any(
                    commit["s"].get("t") in tables
                    and commit["s"]["op"] in ("expire", "rollback", "replace")
                    for commit in self.commits[: bisect.bisect(self.born, event["end"])]
                ),
            )
        elif "files from before its partitioning" in why:
            promise, fair = "TB33", "c" in tables
        elif (
            re.search(
                "(TABLE|COLUMN)_(NOT_FOUND|ALREADY_EXISTS)|does not exist|already exists|cannot be resolved|no column|not found",
                why,
            )
            and "_mayfly/" not in why
        ):
            promise, fair = (
                "TB3",
                "c" in tables
                and any(
                    state["c"]["away"] if not first else self.refuses(s, state) for state in states
                ),
            )
        else:
            promise, fair = "TB8" if "_mayfly/" in why else "DJ6", False
        if not fair:
            self.broke(
                promise,
                "a statement failed with no cause in the record"
                + " (an old bucket came and went)" * faults("store", "old bucket"),
                self.show(event),
            )

    def would_undo(self, event: Fields, first: Fields, rivals: list[Fields]) -> bool:
        """Whether a retry deletes or overwrites a partition whose rows have changed since another try failed."""
        ended = {
            tag
            for job, tag in self.tag_of.items()
            if self.ends.get(job, {}).get("state") in ("FAILED", "CANCELLED")
        }
        failed = [
            other
            for other in rivals
            if other is not event
            and other["start"] < event["end"]
            and (other["tag"] in ended or other["outcome"] == "failed")
        ]
        window = self.window(event)
        s = first["s"]
        unspent = s["key"] not in self.of_key or self.of_key[s["key"]]["at"] > window[0]
        return unspent and any(
            model.erases(s, t, self.states[at][t]["by"], row)
            for other in failed
            for t in model.LAYOUT
            for row in self.rows_changed(t, other, window[-1])
            for at in window
        )

    def rows_changed(self, t: str, since: Fields, last: int) -> set[Row]:
        """The rows that came to a name or left it, from when a try was planned up to a state."""
        planned, changed = self.window(since), set()
        was_away = any(self.states[at][t]["away"] for at in planned)
        for at in range(planned[0], last):
            old, new = (set(base(state[t]["rows"])) for state in self.states[at : at + 2])
            changed |= old | new if was_away else old ^ new
        return changed

    @staticmethod
    def refuses(s: Fields, state: Fields) -> bool:
        try:
            return not model.apply(s, state, snapshot=state.get(s.get("t")))
        except model.Refused:
            return True

    def check_jobs(self) -> None:
        def rank(state: str) -> int:
            return {"RESERVED": 0, "RUNNING": 1, "PUBLISHING": 2}.get(state, 3)

        seen = collections.defaultdict(list)
        for event in sorted(self.events["status"], key=lambda event: event["start"]):
            job, state = event["job"], event["state"]
            if state == "UNKNOWN":
                if len(self.ends) < self.record["options"]["max_history"] or job not in self.ends:
                    self.broke("B5", "an acknowledged job is unknown", event)
            elif any(
                old["end"] < event["start"] and rank(old["state"]) > rank(state)
                for old in seen[job]
            ) or (rank(state) == 3 and self.ends.get(job, {}).get("state") != state):
                self.broke(
                    "DJ7",
                    "a job's status went back, or differs from its end",
                    f"{event} after {seen[job][-3:]}, end {self.ends.get(job)}",
                )
            else:
                seen[job].append(event)
        for event in self.events["cancel"]:
            if (
                event["state"] == "CANCELLED"
                and self.ends.get(event["job"], {}).get("state") != "CANCELLED"
            ):
                self.broke(
                    "AN3",
                    "a cancel was confirmed, and its job ended otherwise",
                    f"{event} {self.ends.get(event['job'])}",
                )
        for job, tag in self.tag_of.items():
            s = self.writes[tag]["s"]
            if self.ends.get(job, {}).get("outcome") == "CONFLICT":
                since = [
                    c
                    for c in self.commits[self.floor(self.writes[tag]["start"]) :]
                    if c["index"] <= self.ends[job]["index"]
                ]
                redefined = {
                    c["s"].get("t")
                    for c in since
                    if c["s"]["op"] in DEFINITIONS or c.get("redefines")
                }
                if all(
                    step["op"] == "insert" and step["t"] not in redefined for step in model.steps(s)
                ) or (s.get("t") == "d" and s["op"] != "optimize"):
                    self.broke(
                        "TB6",
                        "a plain insert, or the only writer of a partition, met a conflict",
                        f"{job}; {self.show(self.writes[tag])}",
                    )
        if self.events["done"]:
            for job in self.starts.keys() - self.ends.keys():
                if job in self.tag_of:
                    self.broke(
                        "DJ6",
                        "a job never ended",
                        f"{job}; {self.show(self.writes[self.tag_of[job]])}",
                    )
