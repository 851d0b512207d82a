"""Reads Mayfly's tables with pyiceberg, and checks what their metadata says of each file.

Usage: check_tables.py BUCKET_FOLDER (HEAD EXPECTED_PARQUET)...
"""

import sys
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
from pyiceberg.conversions import from_bytes
from pyiceberg.expressions import EqualTo, IsNaN, IsNull
from pyiceberg.io.pyarrow import PyArrowFile, PyArrowFileIO, pyarrow_to_schema
from pyiceberg.manifest import DataFile
from pyiceberg.table import StaticTable
from pyiceberg.types import (
    DateType,
    FloatType,
    NestedField,
    TimestampType,
    TimestamptzType,
    TimeType,
    UUIDType,
)
from pyiceberg.utils.datetime import date_to_days, datetime_to_micros, time_to_micros

BUCKET = Path(sys.argv[1])


def local(location: str) -> Path:
    assert location.startswith("s3://lake/"), location
    return BUCKET / location.removeprefix("s3://lake/")


class FolderAsBucket(PyArrowFileIO):
    def new_input(self, location: str) -> PyArrowFile:
        return super().new_input(str(local(location)))


def internal(field: NestedField, value: Any) -> Any:
    if value is not None and field.field_type == DateType():
        return date_to_days(value)
    if value is not None and field.field_type in (TimestampType(), TimestamptzType()):
        return datetime_to_micros(value)
    if value is not None and field.field_type == TimeType():
        return time_to_micros(value)
    return value


def check_metrics(file: DataFile, field: NestedField, values: list[Any]) -> None:
    key = field.field_id
    ordered = [value for value in values if value is not None and value == value]
    assert file.value_counts[key] == len(values)
    assert file.null_value_counts[key] == values.count(None)
    assert file.nan_value_counts.get(key, 0) == len(values) - values.count(None) - len(ordered)
    lower, upper = (
        from_bytes(field.field_type, bounds[key]) if key in bounds else None
        for bounds in (file.lower_bounds, file.upper_bounds)
    )
    ordered.sort(key=lambda value: (value, repr(value)))  # -0.0 comes before 0.0.
    least, most = (
        (ordered[0], ordered[-1]) if ordered and field.field_type != UUIDType() else (None, None)
    )
    assert repr(lower) == repr(least[:16] if isinstance(least, str | bytes) else least), (
        lower,
        least,
    )
    if isinstance(most, bytes) and len(most) > 16:
        assert upper > most if upper else most.startswith(b"\xff" * 16)
    elif isinstance(most, str) and len(most) > 16:
        assert upper > most if upper else most.startswith(chr(sys.maxunicode) * 16)
    else:
        assert repr(upper) == repr(most), (upper, most)


def check_file(table: StaticTable, file: DataFile) -> None:
    rows = pq.ParquetFile(local(file.file_path)).read()
    assert file.file_size_in_bytes == local(file.file_path).stat().st_size
    assert file.record_count == rows.num_rows
    written = pyarrow_to_schema(rows.schema)
    assert written.as_struct() in [each.as_struct() for each in table.schemas().values()]
    for field in written.fields:
        values = [internal(field, value) for value in rows[field.name].to_pylist()]
        if field.field_type.is_primitive:
            check_metrics(file, field, values)
        for place, part in enumerate(table.specs()[file.spec_id].fields):
            if part.source_id == field.field_id:
                found = {repr(part.transform.transform(field.field_type)(each)) for each in values}
                assert found == {repr(file.partition[place])}, (part, found, file.partition)


def check_filters(table: StaticTable, name: str, files: list[DataFile]) -> None:
    """Pruning by each stored value must leave every file that holds it."""
    holders: dict[str, tuple[Any, set[str]]] = {}
    for file in files:
        for value in pq.ParquetFile(local(file.file_path)).read([name])[name].to_pylist():
            holders.setdefault(repr(value), (value, set()))[1].add(file.file_path)
    if table.schema().find_type(name) == FloatType():
        # pyiceberg 0.11 takes an infinite constant for one beyond every float.
        holders = {text: each for text, each in holders.items() if "inf" not in text}
    for value, paths in holders.values():
        test = IsNull(name) if value is None else IsNaN(name) if value != value else None
        tasks = table.scan(row_filter=test or EqualTo(name, value)).plan_files()
        assert paths <= {task.file.file_path for task in tasks}, (table.spec(), name, value)


def check_table(head: str, expected_file: str) -> None:
    table = StaticTable.from_metadata(head, {"py-io-impl": "__main__.FolderAsBucket"})
    assert table.metadata.format_version == 2
    expected = pq.read_table(expected_file)
    found = table.scan().to_arrow()
    ours, theirs = (sorted(map(repr, rows.to_pylist())) for rows in (expected, found))
    assert ours == theirs, (ours[:10], theirs[:10])
    files = [task.file for task in table.scan().plan_files()]
    for file in files:
        check_file(table, file)
    partitioned = {part.source_id for part in table.spec().fields}
    for field in table.schema().fields if len(table.schemas()) == 1 else []:
        if field.field_type.is_primitive and (field.field_id in partitioned or not partitioned):
            check_filters(table, field.name, files)
    print(found.num_rows)


for pair in zip(sys.argv[2::2], sys.argv[3::2], strict=True):
    check_table(*pair)
