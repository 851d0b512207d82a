"""Usage: other_types.py PORT [SEED [EACH]] > FILE

Prints what a Trino on this machine answers about times, zones, bytes, REAL and the small integers,
as JSON Lines for TrinoTypesTest. Each line starts with the session's zone.
"""

import itertools
import json
import random
import re
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from cases import POOLS, pool, texts
from record import answer

SESSIONS = ["UTC", "Europe/Oslo", "America/Sao_Paulo"]

# Oslo's clocks skip 02:30 on 2027-03-28 and show it twice on 2027-10-31. São Paulo's skipped
# midnight on 2018-11-04, Lord Howe's move by half an hour, and Apia had no 2011-12-30.
OWN_POOLS = POOLS | {
    "local": pool(
        "TIMESTAMP",
        "2027-03-28 02:30:00|2027-10-31 02:30:00.5|2027-03-27 02:30:00.123|2018-11-04|2027-01-31 23:59:59.999999"
        "|1969-12-31 23:59:59.9995|2024-02-29 08:00|2027-10-31 03:00:00.00|2400-02-29 00:00:00",
        "TIMESTAMP '{}'",
    ),
    "zoned": pool(
        "TIMESTAMP WITH TIME ZONE",
        "2027-03-27 02:30:00 Europe/Oslo|2027-10-31 02:30:00.5 Europe/Oslo|2027-10-31 00:30:00.5 UTC"
        "|2027-11-01 02:30:00.123 Europe/Oslo|2027-02-28 02:59:59.999999 Europe/Oslo|2018-11-04 12:00 America/Sao_Paulo"
        "|1969-12-31 23:59:59.9995 -03:30|2027-04-04 01:45:00 Australia/Lord_Howe|2011-12-29 23:00:00 Pacific/Apia"
        "|2027-01-31 00:10:00.00 +05:45|2027-03-28 12:00:00 Europe/Oslo|1950-06-01 00:00:00 America/New_York",
        "TIMESTAMP '{}'",
    )
    + ["(TIMESTAMP '2027-10-31 01:30:00.250 UTC' AT TIME ZONE 'Europe/Oslo')"],
    "clock": pool("TIME", "00:00|1:2:3|12:30:00.5|23:59:59.999999|08:00:00.123", "TIME '{}'"),
    "zone": texts(
        "UTC|Europe/Oslo|America/Sao_Paulo|+05:30|-08|Etc/GMT+5|Z|CET|EST|+15:00|nowhere"
    ),
    "digits": ["", "(0)", "(2)", "(3)", "(5)", "(6)"],
    "field": [
        "year",
        "quarter",
        "month",
        "week",
        "day",
        "day_of_week",
        "day_of_year",
        "year_of_week",
        "hour",
        "minute",
        "second",
        "millisecond",
    ],
    "interval": ["'1' DAY", "'-2' DAY", "'1' MONTH", "'1' YEAR", "'90' MINUTE", "'25' HOUR"],
    "written": texts(
        "2027-03-28 02:30|2027-10-31 02:30:00.4995| 2027-1-5 |2027-01-05 10:20:30.1234567 Asia/Tokyo|2027-01-05T10:20:30Z"
        "|2027-01-05 10:20:30+01:00|2027-01-05 24:00|2027-01-05 UTC|2027-03-28 02:30 Europe/Oslo|10:20|23:59:59.9999999|1:2:60|x|"
    ),
    "iso": texts(
        "2027-01-05|2027-01-05T10:20:30Z|2027-01-05T10:20:30.123987-03:30|2027-03-28T02:30|2027-10-31T02:30|2027-W01-2"
        "|2027-123|2027-01-05T10+0100|2027-01-05 10:20|2027|20270105"
    ),
    "joda": texts(
        "yyyy-MM-dd HH:mm:ss.SSSSSS|EEE, d MMM yy h a|xxxx-ww e|Z ZZ ZZZ|z zzzz|''z'' D|b"
    ),
    "percent": texts("%Y-%m-%d %H:%i:%s.%f|%a %b %e %r|%x-%v %j %%%q|%W %M %y %k%l%p|%D|%"),
    "seconds": pool("DOUBLE", "0|1824942600|(-0.0005e0)|1.2345e0|1824946200.9996|1e13"),
    "real": pool("REAL", "0.1|-2.5|16777216|3.4e38|1e-40|0.5|1.005|0|NaN|Infinity", "REAL '{}'"),
    "tiny": pool("TINYINT", "0|-1|7|127|-128", "TINYINT '{}'"),
    "short": pool("SMALLINT", "0|-1|250|32767|-32768", "SMALLINT '{}'"),
    "number": [
        "TINYINT",
        "SMALLINT",
        "INTEGER",
        "BIGINT",
        "REAL",
        "DOUBLE",
        "DECIMAL(20,10)",
        "VARCHAR",
        "BOOLEAN",
    ],
    "sign": list("+-*/%"),
    "rounding": ["abs", "sign", "round", "floor", "ceiling", "truncate", "sqrt", "is_nan", "-"],
    "bytes": pool(
        "VARBINARY",
        "|00|0001ff|616263|c3a9e282|f09f9880eda080c0af|fbff7f80|7ff0000000000001|"
        + "0123456789abcdef" * 2
        + "|"
        + "a1b2c3" * 29,
        "X'{}'",
    ),
    "coding": [
        "to_hex",
        "to_base32",
        "to_base64",
        "to_base64url",
        "from_utf8",
        "md5",
        "sha1",
        "sha256",
        "sha512",
        "crc32",
        "xxhash64",
        "murmur3",
        "length",
        "reverse",
    ],
    "coded": texts("|00fF|YQ==|YQ|+/8=|-_8=|abc|é|Y Q|ME======|MFRGG|mfrgg==="),
    "id": pool(
        "UUID",
        "00000000-0000-0000-0000-000000000000|F79C3E09-677C-4BBD-A479-3F349CB785E7|12151fd2-7586-11e9-8f9e-2a86e4085a59",
        "UUID '{}'",
    ),
}

# Trino 434 loses a second when it casts a fraction before 1970 to TIME.
OWN_POOLS["recent"] = [each for each in OWN_POOLS["local"] if "1969" not in each]

EXPRESSIONS = [
    *("{local}", "{zoned}", "{clock}", "{real}", "{tiny}", "{short}", "{bytes}", "{id}"),
    *(
        f"CAST({{{source}}} AS {target})"
        for source in ("local", "zoned", "date", "written")
        for target in ("TIMESTAMP{digits}", "TIMESTAMP{digits} WITH TIME ZONE")
    ),
    *(
        f"CAST({{{source}}} AS TIME{{digits}})"
        for source in ("recent", "zoned", "clock", "written")
    ),
    *(f"CAST({{{source}}} AS VARCHAR)" for source in ("local", "zoned", "clock", "id")),
    *(
        "date({zoned})",
        "TRY_CAST({written} AS TIMESTAMP WITH TIME ZONE)",
        "current_timezone()",
        "{local} - {small} * INTERVAL '7' MINUTE",
        "{date} + INTERVAL '1' MONTH * {small}",
    ),
    *(
        "{field}({zoned})",
        "{field}({local})",
        "timezone_minute({zoned})",
        "EXTRACT(TIMEZONE_HOUR FROM {zoned})",
    ),
    *("hour({clock})", "millisecond({clock})", "last_day_of_month({zoned})"),
    *(
        template.replace("{t}", f"{{{time}}}")
        for time in ("local", "zoned", "clock")
        for template in (
            "date_trunc({unit}, {t})",
            "date_add({unit}, {small}, {t})",
            "date_diff({unit}, {t}, {t})",
            "{t} + INTERVAL {interval}",
            "{t} {compare} {t}",
            "to_milliseconds({t} - {t})",
        )
    ),
    *(
        template.replace("{t}", f"{{{time}}}")
        for time in ("local", "zoned")
        for template in (
            "{t} AT TIME ZONE 'Asia/Kathmandu'",
            "at_timezone({t}, {zone})",
            "to_unixtime({t})",
            "to_iso8601({t})",
            "format_datetime({t}, {joda})",
            "date_format({t}, {percent})",
            "{t} - {zoned} > INTERVAL '1' HOUR",
        )
    ),
    *("{local} {compare} {zoned}", "{date} {compare} {zoned}", "coalesce({local}, {zoned})"),
    *("greatest({zoned}, {zoned})", "date_diff({unit}, {local}, {zoned})", "to_iso8601({date})"),
    *(
        "with_timezone({local}, {zone})",
        "from_unixtime({seconds})",
        "from_unixtime({seconds}, {zone})",
    ),
    *("from_unixtime({seconds}, {small}, {small})", "human_readable_seconds({seconds})"),
    *(
        "from_iso8601_timestamp({iso})",
        "from_iso8601_date({iso})",
        "date_parse({written}, '%Y-%m-%d %H:%i')",
    ),
    *(
        "date_parse(date_format({time}, '%y %j %T.%f'), '%y %j %T.%f')",
        "parse_datetime({written}, 'yyyy-MM-dd HH:mm')",
    ),
    *(
        f"parse_datetime(format_datetime({{zoned}}, 'y-M-d H:m {zone}'), 'y-M-d H:m {zone}')"
        for zone in ("Z", "ZZZ")
    ),
    *(
        "sequence({date}, {date}, INTERVAL '7' MONTH)",
        "sequence({time}, {time}, INTERVAL '-400' DAY)",
    ),
    *("ARRAY[{zoned}, {local}]", "CAST(ARRAY[{local}] AS ARRAY(TIMESTAMP WITH TIME ZONE))"),
    *(
        "CAST(ROW({zoned}, {double}) AS ROW(a TIMESTAMP, b REAL))",
        "ROW({clock}, {id}, {bytes}, {tiny})",
    ),
    *(f"CAST({{{source}}} AS {{number}})" for source in ("real", "tiny", "short")),
    *(
        f"CAST({{{source}}} AS {target})"
        for source in ("double", "long", "decimal", "spelled")
        for target in ("REAL", "TINYINT")
    ),
    *(
        f"{{real}} {{{operator}}} {{{other}}}"
        for other in ("real", "double", "decimal", "long")
        for operator in ("sign", "compare")
    ),
    *(f"{{tiny}} {{sign}} {{{other}}}" for other in ("tiny", "short", "int", "decimal")),
    *(
        "{rounding}({real})",
        "{rounding}({tiny})",
        "round({real}, {small})",
        "round({short}, {small})",
    ),
    *(
        "greatest({real}, {real})",
        "nullif({real}, {decimal})",
        "{real} IN ({real}, {decimal})",
        "coalesce({tiny}, {real})",
    ),
    *(f"{coding}({{bytes}})" for coding in OWN_POOLS["coding"]),
    *(f"from_{coding}({{coded}})" for coding in ("hex", "base32", "base64", "base64url")),
    *(
        f"from_{coding}_{bits}({{bytes}})"
        for coding in ("big_endian", "ieee754")
        for bits in (32, 64)
    ),
    *(f"hmac_{name}({{bytes}}, {{bytes}})" for name in ("md5", "sha1", "sha256", "sha512")),
    *(
        "to_big_endian_32({int})",
        "to_big_endian_64({long})",
        "to_ieee754_32({real})",
        "to_ieee754_64({double})",
    ),
    *(
        "to_utf8({text})",
        "CAST({text} AS VARBINARY)",
        "from_utf8({bytes}, {part})",
        "{bytes} || {bytes}",
    ),
    *(
        "substr({bytes}, {small})",
        "substr({bytes}, {small}, {small})",
        "lpad({bytes}, {small}, {bytes})",
    ),
    *(
        "{bytes} {compare} {bytes}",
        "{id} {compare} {id}",
        "CAST({id} AS VARBINARY)",
        "CAST({bytes} AS UUID)",
    ),
    "TRY_CAST({text} AS UUID)",
    *("typeof({zoned})", "typeof(ARRAY[{clock}])", "format('%s %s', {clock}, {id})"),
    *("CAST('2027-03-28 02:30 Europe/Oslo' AS TIMESTAMP)", "CAST(REAL '16777216' AS VARCHAR)"),
]

# Each runs on all the values of a pool. Which of two equal values stands for both is left open.
INNER_JOIN = "SELECT b.v FROM t a JOIN t b ON a.v = b.v ORDER BY a.n, b.n"
QUERIES = [
    "SELECT n FROM t ORDER BY v DESC, n",
    "SELECT n FROM t WHERE v IS NOT NULL ORDER BY ROW(v, n)",
    "SELECT count(*) FROM t GROUP BY v ORDER BY min(n)",
    "SELECT count(*) FROM t GROUP BY ARRAY[v] ORDER BY min(n)",
    "SELECT count(DISTINCT v) FROM t",
    "SELECT b.v FROM t a LEFT JOIN t b ON a.v = b.v ORDER BY a.n, b.n",
    "SELECT rank() OVER (ORDER BY v) FROM t ORDER BY n",
    "SELECT count(*) OVER (PARTITION BY v) FROM t ORDER BY n",
    "SELECT lag(v) OVER (ORDER BY n) FROM t ORDER BY n",
    "SELECT max(v) OVER (PARTITION BY n % 2 ORDER BY n ROWS 1 PRECEDING) FROM t ORDER BY n",
    "SELECT array_agg(v ORDER BY n) FROM t",
    "SELECT u FROM t, UNNEST(ARRAY[v]) a(u) ORDER BY n",
    *(
        f"SELECT {call} FROM t GROUP BY n % 2 ORDER BY n % 2"
        for call in ("min(v)", "max(v)", "max_by(v, n)", "max_by(n, v)")
    ),
]
OWN_QUERIES = {
    "real": [
        "SELECT sum(v) FROM t WHERE v < 2",
        "SELECT avg(v) OVER (ORDER BY n ROWS 1 PRECEDING) FROM t WHERE v < 2 ORDER BY n",
    ],
    "tiny": ["SELECT sum(v) FROM t", "SELECT avg(v) FROM t"],
    "local": [
        "SELECT v FROM (SELECT * FROM t UNION ALL SELECT 99, TIMESTAMP '2027-01-01 00:00 UTC') ORDER BY n",
        "SELECT n FROM t WHERE v IN (SELECT TIMESTAMP '2024-02-29 07:00 UTC')",
        "SELECT n FROM t WHERE v >= TIMESTAMP '2027-10-31 01:10 UTC' ORDER BY n",
    ],
    "zoned": [
        "SELECT cardinality(array_distinct(array_agg(v))) FROM t",
        "SELECT cardinality(array_distinct(array_agg(ROW(v)))) FROM t",
        "SELECT cardinality(map_agg(v, n)) FROM t",
        "SELECT count(*) OVER (ORDER BY v RANGE INTERVAL '1' DAY PRECEDING) FROM t ORDER BY n",
        "SELECT date_trunc('day', v) FROM t ORDER BY n",
    ],
}


# Each runs in every session, on every one of these times.
AT_CHANGES = [
    *(f"to_unixtime(CAST({{}} AS TIMESTAMP({digits}) WITH TIME ZONE))" for digits in (0, 6)),
    "to_unixtime(CAST(CAST({} AS VARCHAR) AS TIMESTAMP WITH TIME ZONE))",
    "to_unixtime(CAST(date({}) AS TIMESTAMP WITH TIME ZONE))",
    "to_unixtime(with_timezone({}, current_timezone()))",
    "to_unixtime({} AT TIME ZONE 'UTC')",
    "to_unixtime(from_iso8601_timestamp(to_iso8601({})))",
]
CHANGES = ["2027-03-28 02:30", "2027-10-31 02:30", "2018-11-04 00:30", "2018-02-17 23:30"]


def cases(seed: int, each: int) -> Iterator[tuple[str, str]]:
    """Yields a session's zone and a query, up to `each` times for every template."""
    for template in EXPRESSIONS:
        chance = random.Random(f"{seed} {template}")
        names = re.findall(r"{(\w+)}", template)
        for _ in range(each * len(names) or 3):
            values = [chance.choice(OWN_POOLS[name]) for name in names]
            yield (
                chance.choice(SESSIONS),
                "SELECT " + re.sub(r"{\w+}", "{}", template).format(*values),
            )
    for session, template, time in itertools.product(SESSIONS[1:], AT_CHANGES, CHANGES):
        yield session, "SELECT " + template.format(f"TIMESTAMP '{time}'")
    for name in ("local", "zoned", "clock", "real", "tiny", "bytes", "id"):
        rows = ", ".join(f"({n}, {value})" for n, value in enumerate(OWN_POOLS[name]))
        # Trino's inner join on instants gives one side's key the other side's zone.
        joins = [] if name == "zoned" else [INNER_JOIN]
        for query in QUERIES + joins + OWN_QUERIES.get(name, []):
            yield "Europe/Oslo", f"WITH t (n, v) AS (VALUES {rows}) {query}"


def main(port: int, seed: int = 1, each: int = 8) -> None:
    with ThreadPoolExecutor(8) as threads:
        distinct = dict.fromkeys(cases(seed, each))
        for line in threads.map(lambda case: [case[0], *answer(port, case[1], case[0])], distinct):
            print(json.dumps(line, separators=(",", ":")))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
