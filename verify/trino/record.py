"""Usage: record.py PORT [SEED [EACH]] > FILE

Prints what a Trino on this machine answers to each case, as JSON Lines for TrinoDialectTest.
It needs trino-python-client.
"""

import json
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import trino
from cases import queries


def answer(port: int, query: str, zone: str = "UTC") -> list[object]:
    """The query, and then its type and its values unless Trino refuses it."""
    with trino.dbapi.connect("127.0.0.1", port, user="reference", timezone=zone) as connection:
        cursor = connection.cursor(legacy_primitive_types=True)
        try:
            rows = cursor.execute(query).fetchall()
        except trino.exceptions.TrinoQueryError:
            return [query]
        return [query, cursor.description[0].type_code, [row[0] for row in rows]]


def record(port: int, cases: list[str]) -> None:
    with ProcessPoolExecutor(4) as clients:
        for line in clients.map(partial(answer, port), cases):
            print(json.dumps(line, separators=(",", ":")))


def main(port: int, seed: int = 1, each: int = 32) -> None:
    record(port, queries(seed, each))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
