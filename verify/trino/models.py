"""Usage: models.py PORT > FILE

As record.py, for forms that stopped public dbt models: JSON paths, intervals, and items of FROM.
"""

import itertools
import sys

from record import record

DOCUMENTS = [
    '{"a":1.50,"b":[1,"x",null,{"c":true}],"A b":{"c":[[1],[2]]},"a":2,"e":"\\u00e9\\n"}',
    '[{"a":"7"},{"a":-1.5},[{"a":3}],5]',
    '{"a":"1.5","b":[],"e":12345678901234567890123}',
    '{"a":true,"b":{"c":2.5e0},"e":3000000000}',
    '{"a":null,"b":[" 8 "],"e":"true"} x',
    '{"a":',
    "",
    "7",
]
PATHS = ["", ".a", ".e", ".*", ".b", ".b[0]", ".b[*]", ".b[last].c", ".b.c", '."A b".c[1][0]']
PATHS += ["[0].a", "[1 to 2, 0]", "[3 to 1]", "[*].a", ".b[9]", ".missing"]
OF_QUERY = ["", "OMIT QUOTES", "WITH WRAPPER", "WITH CONDITIONAL ARRAY WRAPPER"]
OF_QUERY += ["EMPTY ARRAY ON EMPTY EMPTY OBJECT ON ERROR"]
TYPES = ["boolean", "tinyint", "int", "bigint", "double", "decimal(5, 1)", "varchar"]

TIMES = [
    ("TIMESTAMP '2027-01-03 10:11:12.3455'", "TIMESTAMP '2027-01-01 00:00:00.0000'"),
    ("TIMESTAMP '2027-01-01 00:00:00'", "TIMESTAMP '2027-01-03 10:11:12.3455'"),
    ("TIMESTAMP '2027-03-28 12:00:00 Europe/Oslo'", "TIMESTAMP '2027-03-27 12:00:00 Europe/Oslo'"),
    ("TIMESTAMP '2027-01-01 00:00:00.0000 UTC'", "TIMESTAMP '2027-01-02 10:00:00.0015 UTC'"),
    ("DATE '2027-01-05'", "DATE '2027-01-01'"),
    ("DATE '2027-01-05'", "TIMESTAMP '2027-01-01 01:00:00'"),
    ("TIME '10:00:00'", "TIME '11:00:01.5'"),
    ("CAST(NULL AS timestamp)", "TIMESTAMP '2027-01-01 01:00:00'"),
]
OF_INTERVALS = [
    *(f"{unit}(i)" for unit in ("day", "hour", "minute", "second", "millisecond")),
    *("i", "-i", "i + i", "i * 3", "2 * i", "i * 1.5", "i / 7", "i - INTERVAL '1' DAY"),
    *("extract(hour FROM i)", "to_milliseconds(i)", "CAST(i AS varchar)", "i > INTERVAL '2' DAY"),
    *("i BETWEEN INTERVAL '1' HOUR AND INTERVAL '3' DAY", "coalesce(i, INTERVAL '0' SECOND)"),
    *("greatest(i, -i)", "TIMESTAMP '2027-01-01 00:00:00' + i", "ARRAY[i, NULL]"),
    *("CAST(TIMESTAMP '2027-03-27 12:00:00 Europe/Oslo' - i AS varchar)",),
    *("year(i)", "i + 1", "i * i"),
]
AGGREGATES = ["sum(i)", "avg(i)", "max(i)", "min(i)", "count(DISTINCT i)", "max(max(i)) OVER ()"]

TABLE = "WITH e (u, kind) AS (VALUES (1, 'a'), (2, 'b'), (3, NULL)) "
ITEMS = [
    "SELECT sum(d.u) FROM (e) d",
    "SELECT sum(e.u) FROM ((e))",
    "SELECT sum(a.u * b.u) FROM (e) AS a, (e) b JOIN (e) c ON (b.u) = (c.u)",
    "SELECT sum(x) FROM (e) d (x, y) WHERE x IS DISTINCT FROM (x) OR x IN (2, (x))",
    "SELECT count(*) FROM (SELECT 1 FROM e GROUP BY GROUPING SETS ((u), (kind)))",
    "SELECT sum(time.time) FROM (SELECT ARRAY[1] time) t CROSS JOIN UNNEST(t.time) AS time(time)",
    "SELECT sum(day) FROM UNNEST(ARRAY[1, 2]) date(day)",
    "SELECT count(b.u) FROM e a LEFT JOIN e b ON a.u = b.u AND b.kind IN (SELECT kind FROM e)",
    "SELECT count(b.u) FROM e a LEFT JOIN e b ON a.u = b.u AND a.kind NOT IN (SELECT 'a')",
    "SELECT count(a.u) FROM e a RIGHT JOIN e b ON a.u = b.u AND a.u > (SELECT min(u) FROM e)",
    "SELECT count(*) FROM e a FULL JOIN e b ON a.u = b.u AND a.u > (SELECT min(u) FROM e)",
    "SELECT count(b.u) FROM e a LEFT JOIN e b ON a.u + b.u IN (SELECT u FROM e)",
]


def cases() -> list[str]:
    texts = ", ".join(f"({at}, '{text}')" for at, text in enumerate(DOCUMENTS))
    calls = [f"json_query(j, '{{}}' {clauses})" for clauses in OF_QUERY] + ["json_value(j, '{}')"]
    found = [
        call.format(f"{mode} ${path}")
        for call, mode, path in itertools.product(calls, ("lax", "strict"), PATHS)
    ]
    found += [
        f"json_value(j, 'lax ${path}' RETURNING {kind})"
        for kind, path in itertools.product(TYPES, (".a", ".e", ".b[0]", ".b.c", "[1].a"))
    ]
    found += [f"json_{name}(j, '$.a')" for name in ("query", "value")]
    found += [f"json_value(j, 'lax $.a' ERROR ON {case})" for case in ("EMPTY", "ERROR")]
    queries = [f"SELECT {call} FROM (VALUES {texts}) t (n, j) ORDER BY n" for call in found]
    queries += [
        f"SELECT {use} FROM (SELECT a - b AS i FROM (VALUES ({end}, {start})) t (a, b))"
        for use, (end, start) in itertools.product(OF_INTERVALS, TIMES)
    ]
    lengths = " UNION ALL ".join(f"SELECT {end} - {start} AS i" for end, start in TIMES)
    queries += [f"SELECT {call} FROM ({lengths})" for call in AGGREGATES]
    return queries + [TABLE + item for item in ITEMS]


if __name__ == "__main__":
    record(int(sys.argv[1]), cases())
