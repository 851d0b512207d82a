"""Usage: other_engine.py URL. Works on a REST catalog's tables with pyiceberg, for OtherEngine.

Each line of input is a JSON list: an operation, a table of the namespace db, and its arguments.
Each line of output is a JSON list of texts. It needs the MAYFLY_STORAGE_* variables.
"""

import json
import os
import sys
import uuid
from collections.abc import Callable

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import Table

STORE = {
    "s3.endpoint": os.environ["MAYFLY_STORAGE_ENDPOINTS"].split(",")[0],
    "s3.region": os.environ["MAYFLY_STORAGE_REGION"],
    "s3.access-key-id": os.environ["MAYFLY_STORAGE_ACCESS_KEY"],
    "s3.secret-access-key": os.environ["MAYFLY_STORAGE_SECRET_KEY"],
}


def rows(table: Table, condition: str) -> list[str]:
    found = table.scan(row_filter=condition).to_arrow().to_pylist()
    return sorted("|".join(str(value) for value in row.values()) for row in found)


def parse(table: Table, lines: tuple[str, ...]) -> pa.Table:
    schema = pa.schema(field.remove_metadata() for field in table.schema().as_arrow())
    columns = zip(*(line.split("|") for line in lines), strict=True)
    return pa.table(list(map(pa.array, columns)), names=schema.names).cast(schema)


def store(table: Table, values: pa.Table) -> list[str]:
    """Returns the location and the size of a new file."""
    file = table.io.new_output(f"{table.location()}/data/{uuid.uuid4()}.parquet")
    with file.create() as out:
        pq.write_table(values, out)
    return [file.location, str(len(file))]


def append(table: Table, *lines: str) -> list[str]:
    table.append(parse(table, lines))
    return []


def adopt(table: Table, *lines: str) -> list[str]:
    table.add_files(store(table, parse(table, lines))[:1])
    return []


def delete(table: Table, condition: str) -> list[str]:
    table.delete(condition)
    return []


def keys(table: Table, *ids: str) -> list[str]:
    """Stores a file of values of the first column, which pyiceberg itself can't commit as deletes."""
    schema = pa.schema([table.schema().as_arrow().field(0)])
    return store(table, pa.Table.from_arrays([pa.array(map(int, ids))], schema=schema))


def main() -> None:
    operations: dict[str, Callable[..., list[str]]] = {
        each.__name__: each for each in (rows, append, adopt, delete, keys)
    }
    catalog = RestCatalog("lake", uri=sys.argv[1], **STORE)
    for line in sys.stdin:
        operation, name, *arguments = json.loads(line)
        answer = operations[operation](catalog.load_table(("db", name)), *arguments)
        print(json.dumps(answer), flush=True)


main()
