"""Each kind of statement, as SQL and as a function of a state."""

from collections.abc import Callable, Sequence
from typing import Any

# A statement, a state, an event or a line of the access log.
Fields = dict[str, Any]
# (id, p, k, v, x), where x is None or (its column's number, value).
Row = Sequence[Any]

M = 1000003
COLUMNS = "id, p, k, v"
# a: changes of rows, and upkeep. b: those and roll-backs. c: those and changes of its definition.
# d: one writer for each partition, and optimize. e: plain inserts, upkeep and grants.
LAYOUT = {"a": ["p"], "b": [], "c": ["p"], "d": ["p"], "e": ["p"]}
# The statements that write delete files from the start. On c they come and go.
ON_READ = {"a": ["delete", "update", "merge"], "b": ["delete", "merge"], "d": ["update", "merge"]}
VIEWS = {
    "ma": "SELECT count(*) AS id, p, k, sum(v) AS v FROM s.a GROUP BY p, k",
    "me": "SELECT count(*) AS id, p, k, sum(v) AS v FROM s.e WHERE k < 6 GROUP BY p, k",
    "mj": "SELECT count(*) AS id, a.p, a.k, sum(a.v + b.v) AS v FROM s.a a JOIN s.b b ON a.k = b.k GROUP BY a.p, a.k",
}


class Refused(Exception):
    """The statement can't run in this state."""


def first_state() -> Fields:
    return {
        **{t: dict(rows=(), by=tuple(by), x=0, xs=0, away=False) for t, by in LAYOUT.items()},
        "grants": frozenset(),
    }


def view_rows(view: str, state: Fields) -> list[Row]:
    rows = {
        "ma": lambda: state["a"]["rows"],
        "me": lambda: [r for r in state["e"]["rows"] if r[2] < 6],
        "mj": lambda: [
            (0, a[1], a[2], a[3] + b[3])
            for a in state["a"]["rows"]
            for b in state["b"]["rows"]
            if a[2] == b[2]
        ],
    }[view]()
    groups = {}
    for row in rows:
        groups.setdefault(row[1:3], []).append(row[3])
    return sorted((len(vs), *group, sum(vs)) for group, vs in groups.items())


def may(state: Fields, right: str) -> bool:
    """Whether eve has this right on e."""
    grants = state["grants"]
    return (
        (right, "eve") in grants
        or (right, "PUBLIC") in grants
        or {(right, "ROLE guests"), ("guests", "eve")} <= grants
    )


def where(w: Sequence[Any], t: str) -> str:
    return {
        "all": "true",
        "p": "p = {0}",
        "k": "k = {0}",
        "ks": "k BETWEEN {0} AND {1}",
        "pk": "p = {0} AND k <= {1}",
        "v": "v % {0} = {1}",
        "old": "id < {0}",
        "top": f"id = (SELECT max(id) FROM {t})",
        "rare": f"p = {{0}} AND k NOT IN (SELECT k FROM {t} WHERE p = {{1}})",
    }[w[0]].format(*w[1:])


def test(w: Sequence[Any], rows: Sequence[Row]) -> Callable[[Row], bool]:
    kind, a, b = (*w, 0, 0)[:3]
    top, others = max((r[0] for r in rows), default=None), {r[2] for r in rows if r[1] == b}
    return {
        "all": lambda r: True,
        "p": lambda r: r[1] == a,
        "k": lambda r: r[2] == a,
        "ks": lambda r: a <= r[2] <= b,
        "pk": lambda r: r[1] == a and r[2] <= b,
        "v": lambda r: r[3] % a == b,
        "old": lambda r: r[0] < a,
        "top": lambda r: r[0] == top,
        "rare": lambda r: r[1] == a and r[2] not in others,
    }[kind]


def modes(kinds: Sequence[str], mode: str = "merge-on-read") -> list[str]:
    return [f"\"write.{kind}.mode\" = '{mode}'" for kind in kinds]


def total(s: Fields, rows: Sequence[Row]) -> int:
    """The value that a total inserts, if it reads these rows."""
    return sum(1 + r[3] for r in filter(test(s["w"], rows), rows)) % M


def values(rows: Sequence[Row]) -> str:
    return "VALUES " + ", ".join("(" + ", ".join(map(str, row)) + ")" for row in rows)


def sql(s: Fields) -> str:
    op, t, n = s["op"], s.get("t"), s["n"]
    w, mixed = where(s["w"], t) if "w" in s else "", f"(v * 31 + {n}) % {M}"
    match op:
        case "txn" if s.get("bare"):
            return "; ".join(map(sql, s["steps"]))
        case "txn":
            return "BEGIN; " + "".join(sql(step) + "; " for step in s["steps"]) + "COMMIT"
        case "insert":
            return f"INSERT INTO {t} ({COLUMNS}) {values(s['rows'])}"
        case "total":
            return f"INSERT INTO {t} ({COLUMNS}) SELECT {n * 10}, {s['p']}, {s['k']}, (count(*) + coalesce(sum(v), 0)) % {M} FROM {t} WHERE {w}"
        case "absent":
            return f"INSERT INTO {t} ({COLUMNS}) SELECT {n * 10}, {s['p']}, {s['k']}, {n} WHERE NOT EXISTS (SELECT 1 FROM {t} WHERE k = {s['k']})"
        case "copy":
            return f"INSERT INTO {t} ({COLUMNS}) SELECT {COLUMNS} FROM {s['from']} WHERE {where(s['of'], s['from'])}"
        case "update":
            return (
                f"UPDATE {t} SET v = {mixed}"
                + {"": "", "p": ", p = (p + 1) % 3", "k": ", k = (k + 5) % 12", "x": f", x = {n}"}[
                    s["also"]
                ]
                + f" WHERE {w}"
            )
        case "delete":
            return f"DELETE FROM {t} WHERE {w}"
        case "truncate":
            return f"TRUNCATE TABLE {t}"
        case "merge":
            return (
                f"MERGE INTO {t} t USING ({values(s['rows'])}) u ({COLUMNS}) ON t.k = u.k"
                + f" AND t.p = {s['p']}" * (s["p"] is not None)
                + f" WHEN MATCHED AND t.v % 5 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = (t.v * 31 + {n}) % {M}"
                f" WHEN NOT MATCHED THEN INSERT ({COLUMNS}) VALUES (u.id, u.p, u.k, u.v)"
            )
        case "overwrite":
            return f"INSERT OVERWRITE {t} ({COLUMNS}) {values(s['rows'])}"
        case "rewrite":
            return f"INSERT OVERWRITE {t} ({COLUMNS}) SELECT id, p, k, {mixed} FROM {t} WHERE {w}"
        case "partition":
            return f"INSERT OVERWRITE {t} PARTITION (p = {s['p']}) SELECT id, k, {mixed} FROM {t} WHERE p = {s['p']} AND k <= {s['k']}"
        case "replace":
            return f"CREATE OR REPLACE TABLE {t} WITH (partitioning = ARRAY['p']) AS SELECT id, p, k, {mixed} AS v FROM {t}"
        case "optimize":
            return f"ALTER TABLE {t} EXECUTE optimize" + f" WHERE {w}" * bool(w)
        case "expire":
            return f"ALTER TABLE {t} EXECUTE expire_snapshots(retention_threshold => '{s['age']}s', retain_last => {s['last']})"
        case "rollback":
            return f"ALTER TABLE {t} EXECUTE rollback_to_snapshot({s['snapshot']})"
        case "layout":
            return f"ALTER TABLE {t} SET PROPERTIES partitioning = ARRAY{s['by']}"
        case "mode":
            return f"ALTER TABLE {t} SET PROPERTIES " + ", ".join(modes(s["kinds"], s["mode"]))
        case "comment":
            return f"COMMENT ON TABLE {t} IS 'n{n}'"
        case "add":
            return f"ALTER TABLE {t} ADD COLUMN x BIGINT"
        case "remove":
            return f"ALTER TABLE {t} DROP COLUMN x"
        case "away":
            return f"ALTER TABLE {t} RENAME TO away"
        case "back":
            return f"ALTER TABLE away RENAME TO {t}"
        case "refresh":
            return f"REFRESH MATERIALIZED VIEW {s['view']}"
        case "grant":
            return f"GRANT {s['right']}{' ON e' * s['right'].isupper()} TO {s['to']}"
        case "revoke":
            return f"REVOKE {s['right']}{' ON e' * s['right'].isupper()} FROM {s['to']}"


def steps(s: Fields) -> list[Fields]:
    return s.get("steps", [s])


def erases(s: Fields, t: str, by: Sequence[str], row: Row) -> bool:
    """Whether a statement may delete or overwrite a row's partition. Every other change here works on the rows that it finds."""

    def part(r: Row) -> Row:
        return tuple(r[" pk".index(name)] for name in by)

    for step in (step for step in steps(s) if step.get("t") == t):
        match step["op"]:
            case "truncate" | "replace":
                return True
            case "overwrite" if part(row) in map(part, step["rows"]):
                return True
            case "partition" if row[1] == step["p"]:
                return True
            case "delete" | "rewrite":
                kind, *operands = step["w"]
                if "p" not in by or kind not in ("p", "pk", "rare") or row[1] == operands[0]:
                    return True
    return False


def apply(s: Fields, state: Fields, snapshot: Fields | None = None) -> tuple[Fields, int | None]:
    """The next state and the count of rows, which is None where the model does not know it."""
    op, t, n = s["op"], s.get("t"), s["n"]
    if op == "txn":
        counted = 0
        for step in s["steps"]:
            state, count = apply(step, state)
            counted += count or 0
        return state, counted
    if op == "refresh":
        return state, None
    if op in ("grant", "revoke"):
        one = {(s["right"], s["to"])}
        return {
            **state,
            "grants": state["grants"] | one if op == "grant" else state["grants"] - one,
        }, None
    table, count = dict(state[t]), None
    if table["away"] != (op == "back") or (op == "copy" and state[s["from"]]["away"]):
        raise Refused("no such table")
    if (op == "add" and table["x"]) or (
        (op == "remove" or s.get("also") == "x") and not table["x"]
    ):
        raise Refused("no such column, or it exists")
    rows = list(table["rows"])
    hit, given = test(s.get("w", ["all"]), rows), [(*row, None) for row in s.get("rows", [])]

    def mix(r: Row, also: str = "") -> Row:
        return (
            r[0],
            (r[1] + 1) % 3 if also == "p" else r[1],
            (r[2] + 5) % 12 if also == "k" else r[2],
            (r[3] * 31 + n) % M,
            (table["x"], n) if also == "x" else r[4],
        )

    chosen = [r for r in rows if hit(r)]
    match op:
        case "insert" | "total" | "absent" | "copy":
            if op == "total":
                given = [(n * 10, s["p"], s["k"], total(s, s.get("reads", rows)), None)]
            elif op == "absent":
                given = [(n * 10, s["p"], s["k"], n, None)] * all(r[2] != s["k"] for r in rows)
            elif op == "copy":
                source = state[s["from"]]["rows"]
                given = [(*r[:4], None) for r in filter(test(s["of"], source), source)]
            rows, count = rows + given, len(given)
        case "update":
            rows, count = [mix(r, s["also"]) if hit(r) else r for r in rows], len(chosen)
        case "delete" | "truncate":
            rows, count = [r for r in rows if not hit(r)], len(chosen)
        case "merge":

            def meets(r: Row) -> bool:
                return any(r[2] == u[2] for u in given) and s["p"] in (None, r[1])

            new = [u for u in given if not any(meets(r) and r[2] == u[2] for r in rows)]
            count = len(new) + sum(map(meets, rows))
            rows = [
                mix(r) if meets(r) else r for r in rows if not (meets(r) and r[3] % 5 == 0)
            ] + new
        case "overwrite" | "rewrite":
            given = given if op == "overwrite" else [(*mix(r)[:4], None) for r in chosen]

            def part(r: Row) -> Row:
                return tuple(r[" pk".index(name)] for name in table["by"])

            gone = set(map(part, given)) | {()}
            rows, count = [r for r in rows if part(r) not in gone] + given, len(given)
        case "partition":
            given = [mix(r) for r in rows if r[1] == s["p"] and r[2] <= s["k"]]
            rows, count = [r for r in rows if r[1] != s["p"]] + given, len(given)
        case "replace":
            rows, count = [(*mix(r)[:4], None) for r in rows], len(rows)
            table.update(by=("p",), x=0)
        case "rollback":
            rows, table["x"] = snapshot["rows"], snapshot["x"]
        case "layout":
            table["by"] = tuple(s["by"])
        case "add":
            table["x"] = table["xs"] = table["xs"] + 1
        case "remove":
            table["x"] = 0
        case "away" | "back":
            table["away"] = op == "away"
    table["rows"] = tuple(sorted(rows, key=lambda r: r[:4]))
    return {**state, t: table}, count
