"""Usage: families.py TRINO_PORT GATEWAY_PORT CLUSTER [COPIES [FAMILY...]]

Times a query for each family of functions on a Trino and on Mayfly. The input is Parquet, with
1.5 million rows for each of COPIES.
Give the two the same cores. It needs what benchmarks.py does, with the catalog `tpch`.
"""

import sys
import time

import trino
from benchmarks import Rows, connect, load, run, same

EVENTS = """SELECT orderkey AS id, CAST(totalprice AS DOUBLE) AS price, comment AS note,
if(custkey % 10 = 0, 'n/a', CAST(custkey AS VARCHAR)) AS digits, split(comment, ' ') AS words,
format('https://shop.example/p/%d?c=%d&s=%s', orderkey, custkey, orderstatus) AS url,
format('{"note":"%s","user":{"id":%d},"items":[%d,7,8]}', comment, custkey, orderkey) AS props,
format('%.2f', totalprice) AS amount, CAST(orderdate AS VARCHAR) AS day
FROM tpch.sf1.orders"""

FAMILIES = {
    "nothing": "sum(id)",
    "text": "sum(length(replace(upper(note), 'E', '')))",
    "characters": "sum(levenshtein_distance(note, 'quick requests'))",
    "format": "max(format('%,.2f for %d', price, id))",
    "patterns": r"sum(cardinality(regexp_extract_all(note, '\w+ly')))",
    "URLs": "max(url_extract_parameter(url, 'c'))",
    "JSON scalars": "max(json_extract_scalar(props, '$.user.id'))",
    "JSON parsing": "max(json_format(json_parse(props)))",
    "JSON casts": "sum(CAST(json_extract(props, '$.items') AS ARRAY(BIGINT))[1])",
    "casts": "sum(TRY_CAST(digits AS BIGINT))",
    "texts to doubles": "max(CAST(amount AS DOUBLE))",
    "texts to decimals": "sum(CAST(amount AS DECIMAL(12, 2)))",
    "texts to dates": "max(CAST(day AS DATE))",
    "integers to texts": "max(CAST(id AS VARCHAR))",
    "doubles to integers": "sum(CAST(price AS BIGINT))",
    "doubles to decimals": "sum(CAST(price AS DECIMAL(12, 2)))",
    "rounding": "max(round(price / 7, 2) + floor(price))",
    "try": "sum(try(CAST(digits AS BIGINT)))",
    "maths": "sum(width_bucket(ln(price), 0, 20, 99) + bitwise_and(id, 255))",
    "arrays": "sum(cardinality(filter(array_distinct(words), w -> length(w) > 4)))",
    "statistics": "round(corr(price, id), 9)",
    "histogram": "histogram(id % 100)",
    "extremes": "max(price, 5)",
}


def best(engine: trino.dbapi.Connection, query: str) -> tuple[float, Rows]:
    """The least seconds of three runs, and the rows."""
    seconds = []
    for _ in range(3):
        start = time.monotonic()
        rows = run(engine, query)[1]
        seconds.append(time.monotonic() - start)
    return min(seconds), rows


def main(port: str, gateway: str, cluster: str, copies: str = "1", *chosen: str) -> None:
    theirs, ours = connect(port, gateway)
    run(theirs, f"CREATE SCHEMA IF NOT EXISTS logs{copies}")
    run(theirs, "CREATE SCHEMA IF NOT EXISTS once")
    run(theirs, f"CREATE TABLE IF NOT EXISTS once.events AS {EVENTS}")
    repeated = " UNION ALL ".join(["SELECT * FROM once.events"] * int(copies))
    run(theirs, f"CREATE OR REPLACE VIEW logs{copies}.events AS {repeated}")
    schema = load(theirs, ours, f"lake.logs{copies}", cluster)
    for family in chosen or FAMILIES:
        value = FAMILIES[family]
        (their_time, rows), (our_time, our_rows) = (
            best(engine, f"SELECT {value} FROM {schema}.events") for engine in (theirs, ours)
        )
        warning = "" if same(rows, our_rows) else " DIFFERS"
        print(f"| {family} | {their_time:.2f} | {our_time:.2f} |{warning}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
