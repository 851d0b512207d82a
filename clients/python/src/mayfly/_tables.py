"""Turns what `mayfly get` downloaded into one Arrow table, with the manifests' types."""

import base64
import datetime
import json
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import accumulate
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from mayfly._command import MayflyError
from mayfly._types import arrow_type

_NULL_FOLDER = "__HIVE_DEFAULT_PARTITION__"

_CSV_BLOCK_BYTES = 32 << 20

# Arrow's CSV parser can miss the quotes after a NUL. It gets this byte instead, which UTF-8 lacks.
_FOR_NUL = b"\xff"

# The calendar repeats itself after so many years, which have so many days.
_CYCLE_YEARS, _CYCLE_DAYS = 400, 146_097


def _duration(text: str) -> datetime.timedelta:
    """Reads an interval such as `-2 10:11:12.345`."""
    days, hours, minutes, seconds = map(float, text.lstrip("-").replace(" ", ":").split(":"))
    length = datetime.timedelta(days=days, hours=hours, minutes=minutes, seconds=seconds)
    return -length if text.startswith("-") else length


# Arrow casts no text to these types.
_PARSERS: list[tuple[pa.DataType, Callable[[str], object]]] = [
    (pa.binary(), base64.b64decode),
    (pa.uuid(), lambda text: uuid.UUID(text).bytes),
    (pa.time64("us"), datetime.time.fromisoformat),
    (pa.duration("us"), _duration),
]


def read_outputs(location: str, outputs: Sequence[Mapping[str, Any]]) -> pa.Table:
    """Joins the outputs under a location. A column that some of them lack is null in those."""
    named = [name for name in location.split("/") if name]
    try:
        tables = [_with_folders(_read(each), each["path"].split("/"), named) for each in outputs]
        return pa.concat_tables(_spelled_alike(tables), promote_options="default")
    except pa.ArrowException as error:
        raise MayflyError(f"'{location}' is not one table: {error}") from error


def _spelled_alike(tables: Sequence[pa.Table]) -> list[pa.Table]:
    """Columns match in any letter case, as in a query, and keep their first spelling."""
    first: dict[str, str] = {}
    return [
        table.rename_columns([first.setdefault(name.lower(), name) for name in table.column_names])
        for table in tables
    ]


def _read(output: Mapping[str, Any]) -> pa.Table:
    read_file = _READERS.get(output["format"])
    if read_file is None or not output["columns"]:
        raise MayflyError(f"'{output['path']}' is not a table; download it with 'mayfly get'")
    schema = pa.schema([(each["name"], arrow_type(each["type"])) for each in output["columns"]])
    tables = [pa.Table.from_batches([], schema)]
    for part in output["files"]:
        table = read_file(part["file"], schema.names, part["rows"])
        if table.num_rows != part["rows"]:
            raise MayflyError(
                f"a file of '{output['path']}' has {table.num_rows} rows, not {part['rows']}"
            )
        columns = [_cast(column, field.type) for column, field in zip(table, schema, strict=True)]
        tables.append(pa.table(columns, schema=schema))
    return pa.concat_tables(tables)


def _cast(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """Arrow parses only years of four digits, so each date is read in a cycle that has those."""
    if column.type in (pa.string(), pa.null()) and pa.types.is_nested(kind):
        values = [text and _parse_json(text) for text in column.to_pylist()]
        return pa.chunked_array([_from_json(values, kind)])
    for parsed, parse in _PARSERS:
        if kind == parsed and column.type in (pa.string(), pa.null()):
            values = [None if text is None else parse(text) for text in column.to_pylist()]
            return pa.chunked_array([pa.array(values, kind)])
    if column.type != pa.string() or not pa.types.is_temporal(kind):
        return column.cast(kind)
    if pa.types.is_timestamp(kind) and kind.tz:
        return _instants(column).cast(kind)
    year = pc.replace_substring_regex(column, r"^\+?(-?\d+)-.*", r"\1").cast(pa.int64())
    cycles = pc.subtract(pc.divide(year, _CYCLE_YEARS), 5)
    near = pc.binary_join_element_wise(
        pc.subtract(year, pc.multiply(cycles, _CYCLE_YEARS)).cast(pa.string()),
        pc.replace_substring_regex(column, r"^[+-]?\d+(-.*)", r"\1"),
        "",
    ).cast(kind)
    ticks, day = (pa.int32(), 1) if kind == pa.date32() else (pa.int64(), 86_400_000_000)
    return pc.add(near.cast(ticks), pc.multiply(cycles, _CYCLE_DAYS * day)).cast(ticks).cast(kind)


def _instants(texts: pa.ChunkedArray) -> pa.ChunkedArray:
    """Takes each time's offset off it. Arrow reads no offset with seconds, as old times have."""
    parts = pc.extract_regex(texts, r"^(?P<local>\S+ [\d:.]+) ?(?P<zone>.*)")
    offsets = pc.struct_field(parts, "zone").combine_chunks().dictionary_encode()
    lengths = [_offset(each) for each in offsets.dictionary.to_pylist()]
    local = _cast(pc.struct_field(parts, "local"), pa.timestamp("us"))
    return pc.subtract(local, pa.array(lengths, pa.duration("us")).take(offsets.indices))


def _offset(zone: str) -> datetime.timedelta | None:
    """A region's name is refused, since Python's rules for it may differ from the cluster's."""
    if zone != "UTC" and not zone.startswith(("+", "-")):
        raise MayflyError(
            f"this gateway gives no offset for {zone}; upgrade it, or select AT TIME ZONE 'UTC'"
        )
    return datetime.time.fromisoformat("00:00" + zone.replace("UTC", "+00:00")).utcoffset()


def _from_json(values: list[Any], kind: pa.DataType) -> pa.Array:
    """Builds nested values one level at a time, so that each leaf is cast as a column is."""
    if not pa.types.is_nested(kind):
        return _cast(pa.chunked_array([pa.array(values)]), kind).combine_chunks()
    nulls = pa.array([value is None for value in values], pa.bool_())
    if pa.types.is_struct(kind):
        fields = [
            _from_json([value and value[field.name] for value in values], field.type)
            for field in kind
        ]
        return pa.StructArray.from_arrays(fields, fields=list(kind), mask=nulls)
    ends = pa.array(accumulate((len(value or ()) for value in values), initial=0), pa.int32())
    members = [member for value in values for member in value or ()]
    if pa.types.is_map(kind):
        items = [item for value in values if value for item in value.values()]
        return pa.MapArray.from_arrays(
            pc.if_else(pa.concat_arrays([nulls, pa.array([False])]), None, ends),
            _from_json(members, kind.key_type),
            _from_json(items, kind.item_type),
        )
    return pa.ListArray.from_arrays(ends, _from_json(members, kind.value_type), mask=nulls)


def _parse_json(text: str | bytes) -> Any:
    """Keeps numbers as text, since Arrow's reader takes no NaN or infinity in a string."""
    return json.loads(text, parse_int=str, parse_float=str)


def _with_folders(table: pa.Table, folders: list[str], named: list[str]) -> pa.Table:
    """As in a query, a `key=value` folder gives its column's value, whatever the output holds.

    One below those `named` adds a column of text if the output lacks it. A version that was named
    by its manifest stays as its job wrote it.
    """
    depth = len(named)
    if folders[:depth] != named:
        return table
    for at, folder in enumerate(folders):
        key, sign, text = map(unquote, folder.partition("="))
        names = [name.lower() for name in table.column_names]
        if key and sign and key.lower() in names:
            place = names.index(key.lower())
            field = table.field(place)
            table = table.set_column(place, field, _repeated(text, field.type, table.num_rows))
        elif key and sign and at >= depth:
            table = table.append_column(key, _repeated(text, pa.string(), table.num_rows))
    return table


def _repeated(text: str, kind: pa.DataType, rows: int) -> pa.Array:
    is_null = text == _NULL_FOLDER or (kind != pa.string() and text in ("", "NULL"))
    try:
        value = _cast(pa.chunked_array([[None if is_null else text]], pa.string()), kind)
    except (ValueError, pa.ArrowException) as error:
        raise MayflyError(f"a folder gives '{text}' to a column of the type {kind}") from error
    return value.take(pa.repeat(0, rows))


def _read_parquet(file: str, names: list[str], rows: int) -> pa.Table:
    with pyarrow.parquet.ParquetFile(file) as parquet:
        return parquet.read()


def _read_csv(file: str, names: list[str], rows: int) -> pa.Table:
    """Reads every field as text. A manifest tells of a header only by its count of rows."""
    if rows == 0:
        return pa.table({name: [] for name in names})
    table = pa.concat_tables([_parse_csv(records, names) for records in _whole_records(file)])
    return table.slice(1) if table.num_rows == rows + 1 else table


def _whole_records(file: str) -> Iterator[bytes]:
    """Cuts a file between records. Arrow's own blocks lose an LF after a CR, even in a value."""
    with open(file, "rb") as text:
        while block := text.read(_CSV_BLOCK_BYTES):
            pieces, quotes = [block], block.count(b'"')
            while line := text.readline():
                pieces.append(line)
                quotes += line.count(b'"')
                if quotes % 2 == 0:
                    break
            yield b"".join(pieces)


def _parse_csv(records: bytes, names: list[str]) -> pa.Table:
    """A row of nulls goes first, since Arrow drops a byte order mark from the first value."""
    text = b"," * (len(names) - 1) + b"\n" + records.replace(b"\0", _FOR_NUL)
    parsed = pyarrow.csv.read_csv(
        pa.BufferReader(text),
        pyarrow.csv.ReadOptions(column_names=names, block_size=len(text)),
        pyarrow.csv.ParseOptions(newlines_in_values=True, ignore_empty_lines=False),
        pyarrow.csv.ConvertOptions(
            column_types=dict.fromkeys(names, pa.binary()),
            null_values=[""],
            strings_can_be_null=True,
            quoted_strings_can_be_null=False,
        ),
    ).slice(1)
    columns = [pc.replace_substring(each, _FOR_NUL, b"\0").cast(pa.string()) for each in parsed]
    return pa.table(columns, names=names)


def _read_json_lines(file: str, names: list[str], rows: int) -> pa.Table:
    """Gives nested values as JSON text, as a CSV file has them."""
    with open(file, "rb") as lines:
        records = [_parse_json(line) for line in lines]
    return pa.table({name: [_flat(record[name]) for record in records] for name in names})


def _flat(value: object) -> object:
    return json.dumps(value) if isinstance(value, (list, dict)) else value


_READERS = {"parquet": _read_parquet, "csv": _read_csv, "jsonl": _read_json_lines}
