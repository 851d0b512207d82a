"""Usage: MAYFLY_TOKEN=... everyday.py TRINO_PORT GATEWAY_PORT [QUERIES]

Without QUERIES, loads the same tables into a Trino with the catalog "lake" and a Mayfly gateway,
both on this machine. With a file such as everyday.sql, compares their rows and types.
It needs trino-python-client.
"""

import json
import math
import os
import re
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import trino
from everyday_data import statements

Connection = trino.dbapi.Connection


def run(connection: Connection, query: str) -> tuple[list[str], list[object]]:
    """The types, with no lengths of texts, and the rows, sorted unless the query orders them."""
    cursor = connection.cursor(legacy_primitive_types=True)
    rows = cursor.execute(query).fetchall()
    if not re.search(r"ORDER BY [^()]*$", query):
        rows.sort(key=partial(json.dumps, sort_keys=True))
    types = [column.type_code for column in cursor.description or []]
    return [re.sub(r"varchar\(\d+\)", "varchar", each) for each in types], rows


def same(left: object, right: object, tolerance: float) -> bool:
    if isinstance(left, list) and isinstance(right, list):
        return len(left) == len(right) and all(map(partial(same, tolerance=tolerance), left, right))
    if type(left) is type(right) and (type(left) is float or (type(left) is int and tolerance)):
        return math.isclose(left, right, rel_tol=tolerance or 1e-13)
    return left == right


def load(connection: Connection) -> None:
    for statement in ["CREATE SCHEMA IF NOT EXISTS everyday", *statements()]:
        run(connection, statement)


def compare(reference: Connection, mayfly: Connection, query: str) -> tuple[str, object]:
    """A verdict and its evidence."""
    answers, refusals = [], {}
    for name, connection in (("Trino", reference), ("Mayfly", mayfly)):
        try:
            answers.append(run(connection, query))
        except trino.exceptions.TrinoQueryError as error:
            refusals[name] = error.message[:300]
    if refusals:
        return "refused by " + " and ".join(refusals), refusals
    (expected_types, expected), (types, rows) = answers
    tolerance = 0.1 if "approx_" in query else 0
    if not same(expected, rows, tolerance):
        pairs = [pair for pair in zip(expected, rows, strict=False) if not same(*pair, tolerance)]
        return "other rows", (len(expected), len(rows), pairs[:2])
    return ("same", None) if types == expected_types else ("other types", (expected_types, types))


def main(trino_port: str, gateway_port: str, file: str | None = None) -> int:
    connect = partial(trino.dbapi.connect, "127.0.0.1", user="a", schema="everyday", timezone="UTC")
    token = {"Authorization": "Bearer " + os.environ["MAYFLY_TOKEN"]}
    both = (
        connect(int(trino_port), catalog="lake"),
        connect(int(gateway_port), catalog="mayfly", http_headers=token),
    )
    with ThreadPoolExecutor(4) as clients:
        if file is None:
            list(clients.map(load, both))
            return 0
        lines = Path(file).read_text(encoding="utf-8").splitlines()
        queries = [line for line in lines if not line.startswith("--")]
        results = list(clients.map(partial(compare, *both), queries))
    for query, (verdict, evidence) in zip(queries, results, strict=True):
        if verdict != "same":
            print(f"{verdict}: {query}\n    {evidence}")
    verdicts = Counter(verdict for verdict, _ in results)
    print(dict(verdicts))
    return int(verdicts["same"] < len(queries))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
