"""Turns what `mayfly get` downloaded into one Arrow table, with the manifests' types."""

import json
from collections.abc import Mapping, Sequence
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from mayfly._command import MayflyError

_TYPES = {
    "BOOLEAN": pa.bool_(),
    "INTEGER": pa.int32(),
    "BIGINT": pa.int64(),
    "DOUBLE": pa.float64(),
    "VARCHAR": pa.string(),
    "DATE": pa.date32(),
    "TIMESTAMP": pa.timestamp("us"),
}
_NULL_FOLDER = "__HIVE_DEFAULT_PARTITION__"

# Arrow needs a whole record in one block, and a record may have 16 MiB.
_CSV_BLOCK_BYTES = 32 << 20


def read_outputs(location: str, outputs: Sequence[Mapping[str, Any]]) -> pa.Table:
    """Joins the outputs under a location. A column that some of them lack is null in those."""
    depth = len([name for name in location.split("/") if name])
    try:
        tables = [_with_folders(_read(each), each["path"].split("/")[depth:]) for each in outputs]
        return pa.concat_tables(tables, promote_options="default")
    except pa.ArrowException as error:
        raise MayflyError(f"'{location}' is not one table: {error}") from error


def _read(output: Mapping[str, Any]) -> pa.Table:
    read_file = _READERS.get(output["format"])
    if read_file is None or not output["columns"]:
        raise MayflyError(f"'{output['path']}' is not a table; download it with 'mayfly get'")
    schema = pa.schema([(each["name"], _type(each["type"])) for each in output["columns"]])
    tables = [schema.empty_table()]
    for part in output["files"]:
        table = read_file(part["file"], schema.names, part["rows"])
        if table.num_rows != part["rows"]:
            raise MayflyError(
                f"a file of '{output['path']}' has {table.num_rows} rows, not {part['rows']}"
            )
        tables.append(table.cast(schema))
    return pa.concat_tables(tables)


def _type(name: str) -> pa.DataType:
    if name.startswith("DECIMAL"):
        return pa.decimal128(*map(int, name.removeprefix("DECIMAL").strip("()").split(",")))
    return _TYPES[name]


def _with_folders(table: pa.Table, folders: Sequence[str]) -> pa.Table:
    """A `key=value` folder gives a column of text, unless the output has that column itself."""
    own = {name.lower() for name in table.column_names}
    pairs = (folder.partition("=") for folder in folders)
    for name, text in {unquote(k): unquote(v) for k, sign, v in pairs if k and sign}.items():
        if name.lower() not in own:
            value = pa.scalar(None if text == _NULL_FOLDER else text, pa.string())
            table = table.append_column(name, pa.repeat(value, table.num_rows))
    return table


def _read_parquet(file: str, names: list[str], rows: int) -> pa.Table:
    with pyarrow.parquet.ParquetFile(file) as parquet:
        return parquet.read()


def _read_csv(file: str, names: list[str], rows: int) -> pa.Table:
    """Reads every field as text. A manifest tells of a header only by its count of rows."""
    if rows == 0:
        return pa.table({name: [] for name in names})
    table = pyarrow.csv.read_csv(
        file,
        pyarrow.csv.ReadOptions(column_names=names, block_size=_CSV_BLOCK_BYTES),
        pyarrow.csv.ParseOptions(newlines_in_values=True, ignore_empty_lines=False),
        pyarrow.csv.ConvertOptions(
            column_types=dict.fromkeys(names, pa.string()),
            null_values=[""],
            strings_can_be_null=True,
            quoted_strings_can_be_null=False,
        ),
    )
    return table.slice(1) if table.num_rows == rows + 1 else table


def _read_json_lines(file: str, names: list[str], rows: int) -> pa.Table:
    """Keeps numbers as text, since Arrow's reader takes no NaN or infinity in a string."""
    with open(file, "rb") as lines:
        records = [json.loads(line, parse_int=str, parse_float=str) for line in lines]
    return pa.table({name: [record[name] for record in records] for name in names})


_READERS = {"parquet": _read_parquet, "csv": _read_csv, "jsonl": _read_json_lines}
