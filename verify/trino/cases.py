"""Expressions and queries in Trino's dialect. Each {name} in a template takes a value from a pool."""

import itertools
import random
import re
from collections.abc import Iterator

import clauses


def pool(kind: str, values: str, spelling: str = "{}") -> list[str]:
    return [spelling.format(each) for each in values.split("|")] + [f"CAST(NULL AS {kind})"]


def texts(values: str) -> list[str]:
    return pool("VARCHAR", values, "'{}'")


POOLS = {
    "int": pool("INTEGER", "0|1|2|3|7|25|(-1)|(-4)|(-15)|2147483647"),
    "small": pool("INTEGER", "0|1|2|3|13|(-1)|(-2)|(-9)"),
    "long": pool("BIGINT", "0|5|-7|1250|9007199254740993", "CAST({} AS BIGINT)"),
    "decimal": pool("DECIMAL(7,2)", "0.00|1.5|(-2.50)|0.005|99.99|12345.678|(-0.4)|3.0"),
    "double": pool(
        "DOUBLE",
        "0e0|2.5e0|(-2.5e0)|1.005e0|2.675e0|(-0.3e0)|1e10|1.25e-7|123456.789e0|1e15|nan()|infinity()",
    ),
    "text": texts("|a|abc|a,b,,c| \tpad\n |Straße|ΟΔΟΣ İ|naïve 😀 x|line\n|A1 b22 ٣|\u00a0x\u2003"),
    "part": texts("a|,|b,|ß| x|😀"),
    "spelled": texts(
        "1| 12 |+7|-0|1.5|1e3|.5|5.|1d|abc||true| t|FALSE|yes|0|NaN|nan|-Infinity|inf|2027-01-05"
        "| 2027-1-5 |2027-02-30|2027-01-05 10:20|2027-01-05 1:2:3.25|2027-01-05T10:20:30"
        "|2027-01-05 10:20:30 +05:30|2027-01-05 10:20:30.123456 UTC|2027-01-05 10:20:30 x|20270105"
    ),
    "pattern": texts(r"a|\w+|(\d+)|^|x*|e$|(a)(z)?|\s|\b.|(?i)STRA|.|(?<=a),|[^a-z]"),
    "template": texts(r"|-|<$0>|$1$1|\$"),
    "date": pool(
        "DATE",
        "2027-01-03|2027-01-31|2027-02-28|2024-02-29|2025-02-28|2009-12-31|1969-12-31|2027-03-30",
        "DATE '{}'",
    ),
    "time": pool(
        "TIMESTAMP",
        "2027-01-03 00:00:00|2027-01-31 23:59:59.999999|2027-02-28 12:30:00.000600"
        "|2024-02-29 08:00:00|1969-12-31 23:59:59.5|2025-02-28 08:00:00|2027-03-01 00:05:09",
        "TIMESTAMP '{}'",
    ),
    "unit": [
        f"'{each}'"
        for each in ["year", "quarter", "month", "week", "day", "hour", "second", "millisecond"]
    ],
    "format": [
        f"'{each}'" for each in ("%Y-%m-%d %H:%i:%s", "%a %W %b %M %e %c %y", "%x %v %j %r")
    ],
    "url": texts(
        "https://u:p@example.com:8080/a%20b/c?x=1&y=a+b%21&z&x=2#top|http://example.com|/only?x="
        "|http://bad host/|mailto:a@example.com|http://a_b.example/p||100%"
    ),
    "json": texts(
        '{"a":1.50,"b":"x\\n\\u00e9","c":[10,{"d":true}],"e f":null}|{"a":{"b":1},"e f":1e2}'
        '|[1,2]|"s"|{"a":7,"b":|oops||{"a":1,"a":2}|{"c":{"0":5}}|{"b":[oops],"a":1}|{"a":01}'
    ),
    "path": [f"'{each}'" for each in ("$", "$.a", "$.b", "$.c[0]", "$.c[1].d", '$["e f"]', "$[1]")],
    "ints": pool("ARRAY(INTEGER)", "1|3,1,2|2,NULL,2", "ARRAY[{}]"),
    "words": pool("ARRAY(VARCHAR)", "'b','a'|'a',NULL", "ARRAY[{}]"),
    "compare": ["=", "<>", "<", "<=", ">", ">="],
    "plus": list("+-*/%"),
    "type": ["BOOLEAN", "INTEGER", "BIGINT", "DOUBLE", "DECIMAL(9,2)", "VARCHAR"],
}
POOLS["number"] = POOLS["int"] + POOLS["long"] + POOLS["decimal"] + POOLS["double"]
POOLS["step"] = POOLS["unit"][:-1]
POOLS["when"] = POOLS["date"] + POOLS["time"]


def calls(names: str, arguments: str) -> list[str]:
    return [f"{name}({arguments})" for name in names.split()]


EXPRESSIONS = [
    *(
        f"{{{a}}} {{plus}} {{{b}}}"
        for a in ("number", "decimal")
        for b in ("int", "decimal", "double")
    ),
    *("{double} {compare} {double}", "{number} {compare} {number}", "{text} {compare} {text}"),
    *("nan() {compare} {double}", "{double} {compare} nan()", "{when} {compare} {when}"),
    *("{double} NOT BETWEEN 0 AND nan()", "{double} NOT IN (nan(), 2.5e0)", "-{number}"),
    *("{double} IS DISTINCT FROM nan()", "nullif({double}, nan())", "if({int} > 1, {text})"),
    *calls("greatest least coalesce nullif power log", "{number}, {number}"),
    *calls("greatest least", "{double}, nan()"),
    *calls("abs sign round truncate floor ceiling", "{number}"),
    *calls("sqrt ln log2 log10 exp cbrt asin acos atan is_nan is_finite is_infinite", "{double}"),
    *calls("round truncate", "{decimal}, {small}"),
    *("round({double}, {small})", "round({long}, {small})"),
    *("CAST({number} AS {type})", "CAST({double} AS VARCHAR)", "TRY_CAST({double} AS {type})"),
    *(f"TRY_CAST({{spelled}} AS {kind})" for kind in (*POOLS["type"], "DATE", "TIMESTAMP(6)")),
    *("CAST({spelled} AS {type})", "CAST({when} AS DATE)", "CAST({when} AS TIMESTAMP)"),
    *("TRY_CAST({spelled} AS TIMESTAMP)", "CAST({date} AS VARCHAR)", "CAST(true AS {type})"),
    *calls("lower upper length reverse trim ltrim rtrim url_encode", "{text}"),
    *calls("concat trim rtrim strpos starts_with replace", "{text}, {part}"),
    *("{text} || {text}", "concat_ws({part}, {text}, {text})", "trim(LEADING {part} FROM {text})"),
    *("trim(BOTH FROM {text})", "position({part} IN {text})", "{text} LIKE '%a_%'"),
    *calls("substr substring", "{text}, {small}"),
    *("substring({text} FROM {small} FOR {small})", "replace({text}, {part}, {part})"),
    *calls("lpad rpad", "{text}, {small}, {part}"),
    "split_part({text}, {part}, {small})",
    *calls("regexp_like regexp_extract regexp_replace", "{text}, {pattern}"),
    *(
        "regexp_extract({text}, '(a)(z)?', {small})",
        "regexp_replace({text}, {pattern}, {template})",
    ),
    *(
        f"url_extract_{part}({{url}})"
        for part in ["protocol", "host", "port", "path", "query", "fragment"]
    ),
    *(f"url_extract_parameter({{url}}, '{name}')" for name in "xyz"),
    *("url_decode({url})", "json_extract_scalar({json}, {path})"),
    *("json_extract_scalar({json}, '$.a')", "json_extract_scalar({json}, '$.c[0]')"),
    *calls("year quarter month week day day_of_week doy yow last_day_of_month", "{when}"),
    *calls("hour minute second", "{time}"),
    *("extract(DOW FROM {when})", "extract(WEEK FROM {when})", "date_trunc({unit}, {when})"),
    *("date_add({step}, {small}, {when})", "date_diff({unit}, {time}, {time})"),
    *(f"date_diff('{unit}', {{when}}, {{when}})" for unit in ("year", "month", "week")),
    *(
        "date_diff('year', DATE '2024-02-29', {date})",
        "date_diff('month', {date}, DATE '2027-02-28')",
    ),
    *("{when} + INTERVAL '1' MONTH", "{when} - INTERVAL '3' DAY", "date_format({when}, {format})"),
    *("date_parse({spelled}, '%Y-%m-%d %H:%i')", "date_parse({spelled}, '%Y%m%d')"),
    *calls("cardinality array_min array_max array_distinct array_sort reverse", "{ints}"),
    *calls("contains array_position array_remove element_at", "{ints}, {small}"),
    *calls("array_union array_except array_intersect arrays_overlap concat", "{ints}, {ints}"),
    *("({ints})[{small}]", "{ints} {compare} {ints}", "slice({ints}, {small}, {small})"),
    *("array_join({words}, {part})", "split({text}, {part})", "sequence({small}, {small})"),
    *("transform({ints}, x -> x / 2.0)", "any_match({ints}, x -> x > {small})"),
]

ROWS = """(VALUES (1, 1, 1.25, 1e0, 'a'), (1, 2, 0.10, nan(), NULL), (1, NULL, NULL, -3e0, 'c'),
(2, 5, 7.00, nan(), 'd'), (3, 4, -0.05, NULL, 'e'), (3, 9, 0.02, 2e0, NULL)) t(k, i, m, d, s)"""
MEASURES = [
    *(f"{name}({column})" for name in ["count", "sum", "avg", "min", "max"] for column in "imd"),
    *("max_by(s, i)", "min_by(s, m)", "max_by(i, d)", "count_if(i > 1)", "every(i > 1)"),
    *("stddev(i)", "var_pop(m)", "approx_distinct(s)", "avg(DISTINCT m)"),
    *("max_by(s, i) FILTER (WHERE i < 9)", "max_by('x', i) FILTER (WHERE i < 2)"),
    *("listagg(s, '-') WITHIN GROUP (ORDER BY s DESC)", "array_agg(i ORDER BY m)"),
]
QUERIES = [
    *(f"SELECT {measure} FROM {ROWS} GROUP BY k ORDER BY k" for measure in MEASURES),
    *(
        f"SELECT {call} OVER (PARTITION BY k ORDER BY i) FROM {ROWS} ORDER BY k, i"
        for call in ("avg(m)", "max(d)", "max_by(s, i)", "rank()", "lag(m, 1, 0)", "ntile(2)")
    ),
    f"WITH r AS (SELECT * FROM {ROWS}) SELECT count(*) FROM r a JOIN r b ON a.d = b.d",
    f"WITH r AS (SELECT * FROM {ROWS}) SELECT count(*) FROM r a JOIN r b USING (d)",
    f"WITH r AS (SELECT * FROM {ROWS}) SELECT count(*) FROM r WHERE m > (SELECT avg(m) FROM r)",
    *(f"SELECT count(*) FROM {ROWS} WHERE d {compare} 1" for compare in POOLS["compare"]),
    *(
        f"SELECT {value} FROM {ROWS} ORDER BY i"
        for value in (
            *("ARRAY[1] || i", "concat(i, ARRAY[1])", "ARRAY[ARRAY[1]] || if(k = 1, ARRAY[i])"),
            *("array_intersect(ARRAY[2, 1], sequence(1, k))", "i / 4.", "i / -4.", "i / -(4.)"),
            *("DECIMAL '10' / i", "-DECIMAL '010' / i", "length('😀')\t+\r\n\t10. / i"),
            *("ROW(i, s)", "zip(ARRAY[k, i], ARRAY[s])", "MAP(ARRAY['a', 'b'], ARRAY[i, m])"),
            "transform_values(MAP(ARRAY[k], ARRAY[i]), (k, v) -> v / k)",
        )
    ),
    *(
        f"SELECT y / 4 FROM (VALUES {left}) a(y) {kind} JOIN (VALUES {right}) b(y) USING (y)"
        " GROUP BY y ORDER BY y"
        for kind in ("INNER", "LEFT", "RIGHT", "FULL")
        for left, right in itertools.permutations(("2, 3", "2.0, 5.0"))
    ),
    "SELECT (SELECT y / 4) FROM (VALUES 2) a(y) JOIN (VALUES 2.0) b(y) USING (y) GROUP BY y",
    f"SELECT grouping(k, s) FROM {ROWS} GROUP BY CUBE (k, s) ORDER BY 1",
    f"SELECT b FROM {ROWS}, UNNEST(if(k = 1, ARRAY[s]), ARRAY[k, i]) u(a, b) ORDER BY b",
    "SELECT a FROM (VALUES (ARRAY[1]), (ARRAY[]), (NULL)) t(a) ORDER BY a",
]


def filled(templates: list[str], seed: int, each: int) -> Iterator[str]:
    """Yields up to `each` queries of every template."""
    for template in templates:
        choices = list(
            itertools.product(*(POOLS[name] for name in re.findall(r"{(\w+)}", template)))
        )
        for values in random.Random(f"{seed} {template}").sample(choices, min(each, len(choices))):
            yield "SELECT " + re.sub(r"{\w+}", "{}", template).format(*values)


def queries(seed: int, each: int) -> list[str]:
    return [*filled(EXPRESSIONS, seed, each), *QUERIES, *clauses.QUERIES]
