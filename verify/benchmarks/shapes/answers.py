"""Compares two results, each of which is a folder of Parquet files."""

import math
from pathlib import Path

import duckdb

# A larger result is compared by a digest, so its doubles must agree exactly.
MOST_FETCHED_ROWS = 10_000


def agree(expected: Path, actual: Path, ordered_by: str | None) -> bool:
    with duckdb.connect() as database:
        left, right = (database.read_parquet(f"{each}/*.parquet") for each in (expected, actual))
        if left.columns != right.columns or len(left) != len(right) or len(left) == 0:
            return False
        if ordered_by and digest(numbered(left, ordered_by)) != digest(numbered(right, ordered_by)):
            return False
        # The engines give sums different types.
        casts = (f"{name}::{kind}" for name, kind in zip(left.columns, left.types, strict=True))
        right = right.project(", ".join(casts))
        if len(left) > MOST_FETCHED_ROWS:
            return digest(left) == digest(right)
        rows = zip(*(each.order("ALL").fetchall() for each in (left, right)), strict=True)
        return all(all(map(same, *pair)) for pair in rows)


def numbered(rows: duckdb.DuckDBPyRelation, columns: str) -> duckdb.DuckDBPyRelation:
    return rows.project(f"row_number() OVER (), {columns}")


def digest(rows: duckdb.DuckDBPyRelation) -> object:
    return rows.query("result", "SELECT sum(hash(hash(result))) FROM result").fetchone()


def same(expected: object, actual: object) -> bool:
    if isinstance(expected, float) and isinstance(actual, float):
        return math.isclose(expected, actual, rel_tol=1e-10)
    return expected == actual
