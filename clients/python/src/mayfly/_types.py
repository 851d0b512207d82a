"""Reads the types that manifests name."""

import re
from collections import deque

import pyarrow as pa

_TYPES = {
    "BOOLEAN": pa.bool_(),
    "TINYINT": pa.int8(),
    "SMALLINT": pa.int16(),
    "INTEGER": pa.int32(),
    "BIGINT": pa.int64(),
    "REAL": pa.float32(),
    "DOUBLE": pa.float64(),
    "VARCHAR": pa.string(),
    "JSON": pa.string(),
    "VARBINARY": pa.binary(),
    "UUID": pa.uuid(),
    "DATE": pa.date32(),
    "TIME": pa.time64("us"),
    "TIMESTAMP": pa.timestamp("us"),
    "INTERVAL": pa.duration("us"),
}
_ZONED = " WITH TIME ZONE"
_TOKEN = re.compile(r'"(?:[^"]|"")*"|\bTIME(?:STAMP)?\b(?:\(\d\))?(?: WITH TIME ZONE)?|\w+|[(),]')


def arrow_type(spelling: str) -> pa.DataType:
    """The Arrow type of one such as `ROW(os VARCHAR, "screen sizes" ARRAY(INTEGER))`."""
    return _take_type(deque(_TOKEN.findall(spelling)))


def _take_type(tokens: deque[str]) -> pa.DataType:
    kind = tokens.popleft()
    if kind == "DECIMAL":
        _, precision, _, scale, _ = (tokens.popleft() for _ in range(5))
        return pa.decimal128(int(precision), int(scale))
    if kind not in ("ARRAY", "MAP", "ROW"):
        return pa.timestamp("us", "UTC") if kind.endswith(_ZONED) else _TYPES[kind.split("(")[0]]
    fields: list[pa.Field] = []
    while tokens.popleft() != ")":
        name = f"field{len(fields)}" if tokens[1] in "(,)" else _unquoted(tokens.popleft())
        fields.append(pa.field(name, _take_type(tokens)))
    if kind == "ROW":
        return pa.struct(fields)
    return pa.list_(fields[0].type) if kind == "ARRAY" else pa.map_(fields[0].type, fields[1].type)


def _unquoted(name: str) -> str:
    return name[1:-1].replace('""', '"') if name.startswith('"') else name
