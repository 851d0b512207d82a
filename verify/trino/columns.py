"""Usage: columns.py PORT > dataflow/sql/src/test/resources/trino-434-columns.jsonl

Records queries of columns, for which Trino's answers differ from those for constants.
"""

import sys

from record import record


def over(value: str, *texts: str) -> str:
    """A query of a column x, which Trino cannot work out while it plans."""
    rows = ", ".join(f"'{text}'" for text in texts)
    return f"SELECT {value} FROM UNNEST(ARRAY[{rows}]) WITH ORDINALITY t(x, i) ORDER BY i"


NUMBERS = "[1234.123456789012345678, 12345678901234567.89, 1.10, 1e2, -0, 2.5, null]"
OBJECTS = ('{"z":1.10,"b":2,"a":3}', '{"a":1,"a":2}', '{"a":1} 2', "null", "null 1", "{", "")
EVENTS = """UNNEST(ARRAY['{"type":"order","items":[1,2]}', '{"type":"view","items":12}']) e(p)"""
ITEMS = "UNNEST(CAST(json_extract(p, '$.items') AS ARRAY(INTEGER))) u(item)"

QUERIES = [
    *(
        over(f"CAST(json_parse(x) AS ARRAY({kind}))", NUMBERS)
        for kind in ("DECIMAL(38,18)", "DOUBLE", "REAL", "BIGINT", "VARCHAR", "BOOLEAN")
    ),
    over("transform(CAST(json_parse(x) AS ARRAY(JSON)), j -> json_format(j))", NUMBERS),
    over("json_format(CAST(json_parse(x) AS ARRAY(JSON))[1])", '[{"z":1.10,"a":[1e2]}]'),
    over(
        "CAST(json_parse(x) AS ROW(j JSON, r ROW(l ARRAY(DECIMAL(38,18))))).r.l",
        f'{{"r":{{"l":{NUMBERS}}},"j":1}}',
    ),
    over("try(map_values(CAST(json_parse(x) AS MAP(VARCHAR, DECIMAL(9,2)))))", *OBJECTS),
    over("try(CAST(json_parse(x) AS ROW(a INTEGER)).a)", *OBJECTS),
    over("map_keys(TRY_CAST(json_parse(x) AS MAP(VARCHAR, DOUBLE)))", *OBJECTS[:2]),
    *(
        over(value, "0000-00-00", "12345-67-89", "0000-02-30", "2027-00-00", "1-1-1")
        for value in ("TRY_CAST(x AS DATE)", "try(date(x))")
    ),
    *(f"SELECT DATE '{day}'" for day in ("1-01-01", "99-1-1", "999-01-01", "1-13-01")),
    *(f"SELECT TIMESTAMP '{year}-01-01 00:00:00.000000'" for year in ("1", "999", "0001")),
    *(
        f"SELECT item FROM {EVENTS} CROSS JOIN {ITEMS} WHERE {guard} ORDER BY 1"
        for guard in (
            "json_extract_scalar(p, '$.type') = 'order'",
            "regexp_like(p, 'ord.r')",
            "item > 0 AND CAST(json_extract(p, '$.type') AS VARCHAR) = 'order'",
            "json_array_length(json_extract(p, '$.items')) > 0",
        )
    ),
    *(
        over(f"{match}_match(ARRAY[{values}], n -> i / n > {least})", "a", "b")
        for match, least in (("any", 0), ("none", 0), ("all", 5))
        for values in ("1, 0", "NULL, 1, 0", "0, 1")
    ),
    over("CASE CAST(x AS REAL) WHEN 0.1e0 THEN 1 WHEN 0.5e0 THEN 2 ELSE 0 END", "0.1", "0.5"),
    over(
        "to_milliseconds(CAST('2027-01-04 00:00:00.' || x || ' UTC' AS TIMESTAMP(6) WITH TIME ZONE)"
        " - TIMESTAMP '2027-01-04 00:00:00.000600 UTC')",
        *("0000", "0001", "0004", "0009", "0011", "0016"),
    ),
    over("CASE CAST(x AS REAL) WHEN 0.1 THEN 1 ELSE 0 END", "0.1", "0.5"),
    over("array_except(split(x, ','), ARRAY['z'])", "a,b,a", "c"),
    over(
        "map_keys(IF(i = 1, MAP(ARRAY['z', 'a'], ARRAY[1, 2]), MAP(ARRAY['a', 'z'], ARRAY[2, 1])))",
        "a",
        "b",
    ),
    over(
        "try(date_add('hour', CAST(x AS BIGINT), TIMESTAMP '2027-01-04 00:00:00.000'))",
        "1",
        "9000000000000000",
    ),
]

if __name__ == "__main__":
    record(int(sys.argv[1]), QUERIES)
