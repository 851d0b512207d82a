"""Turns a page of a gateway's rows into Arrow, with the types that a stored result has."""

from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow as pa

from mayfly._tables import _from_json
from mayfly._types import arrow_type


def read_page(columns: Sequence[Mapping[str, Any]], rows: Sequence[Sequence[Any]]) -> pa.Table:
    """A page with no rows still has its columns."""
    schema = pa.schema([(each["name"], _type(each["typeSignature"])) for each in columns])
    arrays = []
    for at, kind in enumerate(schema.types):
        values = [row[at] for row in rows]
        if pa.types.is_nested(kind):
            values = [_with_names(value, kind) for value in values]
        arrays.append(_from_json(values, kind))
    return pa.Table.from_arrays(arrays, schema=schema)


def _type(signature: Mapping[str, Any]) -> pa.DataType:
    kind, arguments = signature["rawType"], [each["value"] for each in signature["arguments"]]
    if kind == "row":
        return pa.struct(
            (each.get("fieldName", {}).get("name", f"field{at}"), _type(each["typeSignature"]))
            for at, each in enumerate(arguments)
        )
    if kind in ("array", "map"):
        return (pa.list_ if kind == "array" else pa.map_)(*map(_type, arguments))
    # Every precision of a time is read in microseconds.
    return pa.decimal128(*arguments) if kind == "decimal" else arrow_type(kind.upper())


def _with_names(value: Any, kind: pa.DataType) -> Any:
    """The protocol sends a row as a list of its fields."""
    if value is None or not pa.types.is_nested(kind):
        return value
    if pa.types.is_struct(kind):
        return {
            field.name: _with_names(item, field.type)
            for field, item in zip(kind, value, strict=True)
        }
    if pa.types.is_map(kind):
        return {key: _with_names(item, kind.item_type) for key, item in value.items()}
    return [_with_names(item, kind.value_type) for item in value]
