"""Usage: mixtures.py PORT [SEED [EACH]] > FILE

As record.py, with what the other scripts lack: their templates on columns of other values and
types, calls within calls, and random clauses over tables of hundreds of rows.
"""

import random
import re
import sys
from collections.abc import Iterator

import cases
import library
from cases import pool, texts
from record import record

VALUES = {
    "int": [
        *pool("TINYINT", "127|-128|-3|10", "CAST({} AS TINYINT)"),
        *pool("SMALLINT", "32767|-32768|255|-50", "CAST({} AS SMALLINT)"),
        *("CAST(-2147483648 AS INTEGER)", "65536", "1000"),
    ],
    "small": pool("INTEGER", "0|1|4|5|6|19|40|-3|-5|-20"),
    "long": pool(
        "BIGINT",
        "9223372036854775807|-9223372036854775808|4294967296|-999999999999999999|4999|-15",
        "CAST('{}' AS BIGINT)",
    ),
    "decimal": pool(
        "DECIMAL(30,10)",
        "999999999999999999|-0.999999999999999999|9999999999.5|12345678901234567890.1234567895"
        "|0.00000000000000000000000000000000000005|-99999999999999999999999999999999999999|9.5|.05",
        "DECIMAL '{}'",
    ),
    "double": [
        *pool(
            "DOUBLE",
            "-0.0|0.49999999999999994|4503599627370497|-9.223372036854776e18|1.7e308|4.9e-324"
            "|-Infinity|0.1|127.5|-1.5|1e7|0.001",
            "DOUBLE '{}'",
        ),
        *pool("REAL", "0.1|-2.5|16777216|3.4e18|1e-10|NaN|0.35", "REAL '{}'"),
    ],
    "text": texts(
        "e\u0301\u0301x|ǅǆ ﬁ ŉ|𐐀𐐨a𐐀|%_\\|aaaa|  |a\r\nb\r|ıiİI|\u3000a\u0085|ÿ\uffff𠀀|a.b$c|A''B"
    ),
    "part": texts("aa|𐐀|\u0301|.|$|\\| |%"),
    "spelled": texts(
        "128|-32769|2147483648|-9223372036854775808|1e-400|1e400|0x10|١٢|1_0|+.5e+1|1.005|-0.005"
        "|99999999.995|1f|+Infinity|T|\t1\n|00012|0001-01-01|1582-10-10|9999-12-31 23:59:59.9999995"
        "|2027-01-05 24:00|2027-01-05 10:20:60|2027-01-05 10:20 Europe/Lisbon|2027-01-05 10|2027-01"
    ),
    "date": pool(
        "DATE",
        "0001-01-01|1582-10-04|1900-02-28|2000-02-29|2020-12-31|2021-01-03|2100-03-31|9990-12-31",
        "DATE '{}'",
    ),
    "time": pool(
        "TIMESTAMP",
        "1582-10-15 00:00:00.5|1899-12-31 23:59:59.9995|2000-02-29 12:00|2021-01-03 23:59:59.49999"
        "|1960-08-31 06:07:08.009|2262-04-12 00:00:00.000001",
        "TIMESTAMP '{}'",
    ),
    "ints": [
        *pool("ARRAY(BIGINT)", "5,5,5|NULL,NULL,0|-1,4294967296,4,1|1,2,3,4,5,6", "ARRAY[{}]"),
        *("CAST(ARRAY[] AS ARRAY(INTEGER))", "ARRAY[1.50, 4, NULL]"),
    ],
    "words": pool("ARRAY(VARCHAR)", "'',''|NULL,'𐐀','\uffff'|'a ','a','A'", "ARRAY[{}]"),
    "json": texts(
        '{"a":-0.50,"b":"\\ud83d\\ude00\\/","c":[1E+2,{"d":"\\t"}]}| {"a" : [ ] , "b":false} '
        '|{"a":123456789012345678901234567890,"c":[[1],{"d":{"x":1}}]}|{"A":1,"\\u0061":2}'
        '|[null,1.10]|{"a":1}x|null|{"c":[0.1e-400],"e f":""}'
    ),
    "url": texts(
        "HTTP://EXAMPLE.com:/a/../b?x=%zz|//example.com:0?x=1;y=2&x|http://[::1]:80/é?y=%C3%A9#"
        "|ftp://example.com/?&&z=a=b|a%2Bb+c%C3|http://example.com:99999999999/|?x#y?z=1"
    ),
}
VALUES["whole"] = VALUES["int"] + VALUES["long"]
VALUES["number"] = VALUES["whole"] + VALUES["decimal"] + VALUES["double"]
VALUES["when"] = VALUES["date"] + VALUES["time"]
VALUES["any"] = VALUES["number"] + VALUES["part"] + VALUES["date"]
WORDS = {
    "type": ["TINYINT", "SMALLINT", "REAL", "DECIMAL(38,0)", "DECIMAL(20,18)", "VARCHAR", "BIGINT"],
    "pattern": texts(r"\p{Lu}|a*?|(?m)^.|\W|$|(a+)+|\x{10400}|[[:alpha:]]+|(?i)i|\R|(?s).\z"),
    "format": texts("%d %f %H %h %I %k %l|%p %S %T %Y %%|%m/%d/%y x"),
}


def on_columns(template: str, draw: random.Random) -> str:
    """Fills a template so that its values are columns of a row."""
    row = ["0"]

    def operand(name: re.Match[str]) -> str:
        if name[1] not in VALUES:
            return draw.choice(WORDS.get(name[1]) or cases.POOLS[name[1]])
        row.append(draw.choice(VALUES[name[1]]))
        return f"c{len(row) - 1}"

    value = re.sub(r"{(\w+)}", operand, template)
    names = ", ".join(f"c{at}" for at in range(len(row)))
    return f"SELECT {value} FROM (VALUES ROW({', '.join(row)})) t({names})"


TABLES = """WITH t AS (SELECT i AS id, CAST(nullif(i * 7 % 11, 3) AS INTEGER) AS k,
nullif(i * i % 13 - 4, 5) AS n, CAST(nullif(i * 37 % 101, 9) - 50 AS DECIMAL(5,0)) * 0.25 AS m,
nullif(substr('baAb céa', i % 7 + 1, i % 4), 'A') AS s, date_add('day', i * 13 % 90, DATE '2023-12-20') AS d,
if(i % 9 > 0, slice(ARRAY[i % 3, NULL, i % 5, 2], 1, i % 5)) AS a FROM UNNEST(sequence(1, 300)) g(i)),
u AS (SELECT id % 40 AS id, k + 2 AS k, n, m, s, d, a FROM t WHERE id % 7 = 0)"""
# Each <name> takes one of that name's forms. The first two lead to no further call.
GRAMMAR = {
    "N": [
        *("<R>.k", "<R>.n", "<R>.id % 5", "2", "(<N> + <N>)", "(<N> - <N>) / 3", "<N> % 4"),
        *("length(<S>)", "cardinality(<A>)", "element_at(<A>, -1)", "coalesce(<N>, <N>)"),
        *("nullif(<N>, <N>)", "if(<B>, <N>)", "CASE <N> WHEN <N> THEN 1 WHEN 2 THEN <N> END"),
        *("greatest(<N>, <N>)", "CAST(<M> AS INTEGER)", "strpos(<S>, <S>)", "week(<D>)"),
        *("date_diff('month', <D>, <D>)", "try(12 / <N>)", "array_max(<A>)", "abs(<N>)"),
        "reduce(<A>, BIGINT '0', (x, y) -> x + coalesce(y, <N>), x -> x)",
    ],
    "M": [
        *("<R>.m", "1.5", "(<M> + <N>)", "(<M> * <M>)", "<M> / 7", "round(<M>, 1)", "floor(<M>)"),
        *("coalesce(<M>, <N>)", "if(<B>, <M>, <N>)", "<M> % 1.3", "least(<M>, <N>)"),
    ],
    "S": [
        *("<R>.s", "'a'", "upper(<S>)", "(<S> || <S>)", "substr(<S>, <N>)", "trim(<S>)"),
        *("CAST(<M> AS VARCHAR)", "replace(<S>, <S>, '-')", "array_join(<A>, ',')"),
        *("nullif(<S>, <S>)", "format('%s', <N>)", "json_format(CAST(<A> AS JSON))"),
    ],
    "D": [
        *("<R>.d", "DATE '2024-01-31'", "date_add('month', <N>, <D>)", "date_trunc('week', <D>)"),
        *("last_day_of_month(<D>)", "least(<D>, <D>)"),
    ],
    "A": [
        *("<R>.a", "ARRAY[2, <R>.n]", "filter(<A>, e -> e > <N>)", "transform(<A>, e -> e + <N>)"),
        *("array_sort(<A>)", "array_distinct(<A>)", "(<A> || <A>)", "array_remove(<A>, <N>)"),
    ],
    "B": [
        *("<R>.k > 4", "<R>.s IS NULL", "<N> = <N>", "<N> < <M>", "<S> >= <S>", "<D> < <D>"),
        *("(<B> AND <B>)", "(<B> OR <B>)", "(NOT <B>)", "<N> IN (1, <N>, <N>)", "<S> LIKE '%a_'"),
        *("<N> NOT BETWEEN <N> AND <M>", "<N> IS DISTINCT FROM <N>", "contains(<A>, <N>)"),
        *("<A> = <A>", "all_match(<A>, e -> e < <N>)", "(<N>, <S>) <> (<N>, <S>)"),
    ],
    "V": ["<N>", "<S>", "<M>", "<D>", "<N>"],
    "G": [
        *("count(<V>)", "sum(<N>)", "sum(<M>)", "avg(<M>)", "min(<V>)", "max(<V>)"),
        *("count_if(<B>)", "bool_and(<B>)", "max_by(<V>, <R>.id)"),
    ],
    "F": [
        *("<G>", "<G>", "<G> FILTER (WHERE <B>)", "max(<V>, 2)", "sum(DISTINCT <M>)"),
        "count(DISTINCT <R>.k + <N>)",
        *("array_agg(<V> ORDER BY <R>.id DESC)", "avg(DISTINCT <M>) FILTER (WHERE <B>)"),
    ],
    "O": ["", " DESC", " NULLS FIRST", " DESC NULLS FIRST"],
    "E": [
        *("UNBOUNDED PRECEDING AND 1 PRECEDING", "2 PRECEDING AND CURRENT ROW"),
        *("1 FOLLOWING AND 3 FOLLOWING", "CURRENT ROW AND UNBOUNDED FOLLOWING"),
        "0 PRECEDING AND 2 FOLLOWING",
    ],
    "W": [
        "<G> OVER (PARTITION BY <V> ORDER BY <N><O>, id ROWS BETWEEN <E>)",
        "<G> OVER (ORDER BY <N><O> RANGE BETWEEN <E>)",
        "<G> OVER (PARTITION BY <B> ORDER BY <M><O> RANGE BETWEEN <E>)",
        "<G> OVER (PARTITION BY <V> ORDER BY <V><O>)",
        "count(*) OVER (ORDER BY <D><O> RANGE INTERVAL '1' MONTH PRECEDING)",
        "dense_rank() OVER (PARTITION BY <B> ORDER BY <V><O>, <B>)",
        "cume_dist() OVER (ORDER BY <V><O>)",
        "ntile(7) OVER (PARTITION BY <V> ORDER BY <V><O>, id)",
        "lead(<N>, 2, <N>) OVER (PARTITION BY <V> ORDER BY id<O>)",
        "lag(<V>) IGNORE NULLS OVER (ORDER BY <V><O>, id)",
        "nth_value(<V>, 2) OVER (ORDER BY <V><O>, id ROWS BETWEEN <E>)",
        "last_value(<V>) IGNORE NULLS OVER (ORDER BY id ROWS BETWEEN <E>)",
    ],
    "J": ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"],
    "K": ["=", "=", "IS NOT DISTINCT FROM"],
    "Q": ["IN", "NOT IN", "> ALL", "<= ANY", "<> ALL", "= ANY"],
    "U": ["UNION", "UNION ALL", "INTERSECT", "EXCEPT"],
    "C": ["ROLLUP (x, y)", "CUBE (x, y)", "x, ROLLUP (y)", "GROUPING SETS ((x), (x), (y), ())"],
}
# A name in braces says which table's columns the rest of the query reads.
CLAUSES = [
    "SELECT ROW(<V>, <B>, <A>) FROM t WHERE id % 25 = 3 ORDER BY id",
    "SELECT ROW(count(*), <F>, <F>) FROM t WHERE <B>",
    "SELECT w FROM (SELECT id, <W> AS w FROM t WHERE <B> OR id < 99) WHERE id % 20 = 7 ORDER BY id",
    "SELECT ROW(x, v) FROM (SELECT <V> AS x, <F> AS v FROM t GROUP BY 1 HAVING count(<V>) > 1)"
    " ORDER BY x<O> LIMIT 12",
    "SELECT ROW(x, y, grouping(x, y), <F>) FROM (SELECT *, <B> AS x, <N> % 2 AS y FROM t) t"
    " GROUP BY <C> ORDER BY x, y, grouping(x, y)",
    "SELECT ROW(count(*), count(t.id), count(u.id), sum(t.id * u.id)) FROM t <J> u"
    " ON <N> <K> {u}<N> AND {tu}<B> WHERE <B> OR <B>",
    "SELECT ROW(count(*), sum(id)) FROM t WHERE <N> <Q> (SELECT {u}<N> FROM u WHERE <B>)",
    "SELECT <N> <Q> (SELECT {u}<M> FROM u WHERE <B>) FROM t WHERE id % 25 = 3 ORDER BY id",
    "SELECT ROW(count(*), sum(id)) FROM t WHERE <B> OR NOT EXISTS"
    " (SELECT 1 FROM u WHERE <N> = {u}<N> AND {tu}<B>)",
    "SELECT (SELECT {u}count(<V>) + coalesce(sum(<N>), 7) FROM u WHERE <N> = {t}<N>)"
    " FROM t WHERE id % 25 = 3 ORDER BY id",
    "SELECT ROW(count(*), sum(x), count(y)) FROM (SELECT <N> AS x, <S> AS y FROM t"
    " <U> SELECT {u}<M>, <S> FROM u <U> SELECT <N>, <S> FROM u WHERE <B>)",
    "SELECT ROW(count(*), sum(v * o), count(w)) FROM t LEFT JOIN UNNEST(<A>, <A>)"
    " WITH ORDINALITY z(v, w, o) ON true WHERE <B> OR v > 1",
    "SELECT x FROM (SELECT DISTINCT <V> AS x FROM t WHERE <B>) ORDER BY x<O> OFFSET 1 LIMIT 9",
    "SELECT ROW(count(*), sum(id)) FROM (SELECT id, rank() OVER (PARTITION BY <V>"
    " ORDER BY <V><O>) AS r FROM t) WHERE r <= 2",
]


def expand(form: str, tables: str, depth: int, draw: random.Random) -> str:
    def part(name: re.Match[str]) -> str:
        nonlocal tables
        if name[2]:
            tables = name[2]
            return ""
        if name[1] == "R":
            return draw.choice(tables)
        forms = GRAMMAR[name[1]]
        is_value = name[1] in "NMSDAB"
        chosen = draw.choice(forms[:2] if is_value and draw.randint(0, 3) <= depth else forms)
        text = expand(chosen, tables, depth + is_value, draw)
        return f"({text})" if is_value else text

    return re.sub(r"<([A-Z])>|{([tu]+)}", part, form)


def queries(seed: int, each: int) -> Iterator[str]:
    draw = random.Random(seed)
    for template in (*cases.EXPRESSIONS, *library.EXPRESSIONS):
        if "{" in template:
            yield from dict.fromkeys(on_columns(template, draw) for _ in range(each))
    for clause in CLAUSES:
        for _ in range(6 * each):
            yield f"{TABLES} {expand(clause, 't', 0, draw)}"


def main(port: int, seed: int = 1, each: int = 1) -> None:
    record(port, list(queries(seed, each)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
