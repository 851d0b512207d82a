"""Usage: benchmarks.py tpch|tpcds SCALE QUERIES TRINO_PORT GATEWAY_PORT CLUSTER

Runs Trino's own text of a benchmark on a Trino and on Mayfly's gateway, both on this machine, and
compares the rows and the types. SCALE is `tiny` or `sf1`. QUERIES is that benchmark's folder under
testing/trino-benchmark-queries in Trino's source. The Trino needs the benchmark's catalog, and an
Iceberg catalog `lake` on local disk. CLUSTER is Mayfly's folder, and MAYFLY_TOKEN an administrator's.
"""

import math
import os
import re
import subprocess
import sys
from pathlib import Path
from string import Template
from typing import Any

import trino

MAYFLY = Path(__file__).resolve().parents[2] / "mayfly"
Rows = list[list[Any]]


def run(engine: trino.dbapi.Connection, query: str) -> tuple[list[str], Rows]:
    """The columns' types, without the lengths of texts, and the rows."""
    cursor = engine.cursor(legacy_primitive_types=True)
    rows = cursor.execute(query).fetchall()
    return [
        re.sub(r"(?<=varchar)\(\d+\)| ", "", c.type_code) for c in cursor.description or []
    ], rows


def load(
    theirs: trino.dbapi.Connection, ours: trino.dbapi.Connection, source: str, cluster: str
) -> str:
    """Has Trino write each table as Parquet, gives Mayfly the files, and returns the schema."""
    schema = source.replace(".", "_")
    for engine in (theirs, ours):
        run(engine, f"CREATE SCHEMA IF NOT EXISTS {schema}")
    loaded = run(ours, f"SHOW TABLES FROM {schema}")[1]
    for [table] in run(theirs, f"SHOW TABLES FROM {source}")[1]:
        if [table] in loaded or table == "dbgen_version":
            continue
        # Iceberg has no CHAR.
        columns = ", ".join(
            f"rtrim(CAST({name} AS VARCHAR)) AS {name}" if kind.startswith("char") else name
            for name, kind, *_ in run(theirs, f"DESCRIBE {source}.{table}")[1]
        )
        name = f"{schema}.{table}"
        run(theirs, f"CREATE TABLE IF NOT EXISTS {name} AS SELECT {columns} FROM {source}.{table}")
        for [file] in run(theirs, f'SELECT file_path FROM {schema}."{table}$files"')[1]:
            local = re.sub("^file:/*", "/", file)
            subprocess.run(
                [MAYFLY, "put", local, f"{schema}/{table}", "--cluster", cluster], check=True
            )
        run(ours, f"CREATE EXTERNAL TABLE {name} LOCATION '{schema}/{table}/'")
    return schema


def attempt(engine: trino.dbapi.Connection, text: Template, schema: str) -> tuple[list[str], Rows]:
    """A query that fails has no types, and its error's name as a row."""
    try:
        return run(
            engine, text.substitute(database=engine.catalog, schema=schema, prefix="", scale=1)
        )
    except trino.exceptions.TrinoQueryError as error:
        print(engine.catalog, error.message)
        return [], [[error.error_name]]


def same(theirs: Rows, ours: Rows) -> bool:
    """Trino's sums of doubles depend on the order of the rows, so those need only be close."""
    return len(theirs) == len(ours) and all(
        a == b or (isinstance(a, float) and isinstance(b, float) and math.isclose(a, b))
        for left, right in zip(theirs, ours, strict=True)
        for a, b in zip(left, right, strict=True)
    )


def connect(port: str, gateway: str) -> tuple[trino.dbapi.Connection, trino.dbapi.Connection]:
    theirs = trino.dbapi.connect("127.0.0.1", int(port), user="reference", catalog="lake")
    token = {"Authorization": "Bearer " + os.environ["MAYFLY_TOKEN"]}
    ours = trino.dbapi.connect(
        "127.0.0.1", int(gateway), user="reference", catalog="mayfly", http_headers=token
    )
    return theirs, ours


def main(name: str, scale: str, queries: str, port: str, gateway: str, cluster: str) -> int:
    theirs, ours = connect(port, gateway)
    schema = load(theirs, ours, f"{name}.{scale}", cluster)
    differences = 0
    for file in sorted(Path(queries).glob("*.sql")):
        text = Template(file.read_text().strip().removesuffix(";"))
        (types, rows), (our_types, our_rows) = (
            attempt(engine, text, schema) for engine in (theirs, ours)
        )
        agree = types == our_types and same(rows, our_rows)
        outcome = f"agrees in {len(rows)} rows" if types else f"fails in both: {rows}"
        if not agree:
            outcome = f"DIFFERS\n{types}\n{our_types}\n{rows}\n{our_rows}"
        print(file.stem, outcome, flush=True)
        differences += not agree
    return min(differences, 1)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
