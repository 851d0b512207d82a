import datetime
import math
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet
import pytest

import mayfly
from mayfly import _tables

COLUMNS: dict[str, tuple[str, pa.DataType, list[Any]]] = {
    "b": ("BOOLEAN", pa.bool_(), [True, False, None, None]),
    "i": ("INTEGER", pa.int32(), [-(2**31), 0, None, 1]),
    "l": ("BIGINT", pa.int64(), [2**63 - 1, 2**53 + 1, None, 1]),
    "f": ("DOUBLE", pa.float64(), [0.1 + 0.2, -math.inf, None, 5e-324]),
    "m": ("DECIMAL(38,9)", pa.decimal128(38, 9), [Decimal("9" * 29 + ".000000001"), 0, None, -1]),
    "s": ("VARCHAR", pa.string(), ['\ufeff"a",\r\né😀', "", None, "NULL"]),
    "d": ("DATE", pa.date32(), [datetime.date.min, datetime.date.max, None, None]),
    "t": (
        "TIMESTAMP",
        pa.timestamp("us"),
        [datetime.datetime.max, datetime.datetime(1969, 1, 1), None, None],
    ),
    "i8": ("TINYINT", pa.int8(), [-128, 127, None, 0]),
    "i16": ("SMALLINT", pa.int16(), [-32768, 32767, None, 0]),
    "r": ("FLOAT32", pa.float32(), [0.1, math.inf, None, 1e-40]),
    "raw": ("VARBINARY", pa.binary(), [b"\0\xff,", b"", None, b"a"]),
    "clock": ("TIME", pa.time64("us"), [datetime.time.min, datetime.time.max, None, None]),
    "tz": ("TIMESTAMP WITH TIME ZONE", pa.timestamp("us", "UTC"), [-1, 2**51, None, 0]),
}
COLUMNS |= {
    "rows": (
        f"ARRAY(ROW({', '.join(f'{name} {sql}' for name, (sql, _, _) in COLUMNS.items())}))",
        pa.list_(pa.struct([(name, kind) for name, (_, kind, _) in COLUMNS.items()])),
        [
            [{name: each[2][row] for name, each in COLUMNS.items()} for row in range(4)],
            [],
            None,
            [None],
        ],
    ),
    "id": ("UUID", pa.uuid(), [bytes(range(16)), b"\xff" * 16, None, None]),
    "maps": (
        'ROW("a, ""b" MAP(INTEGER, ARRAY(BOOLEAN)))',
        pa.struct([('a, "b', pa.map_(pa.int32(), pa.list_(pa.bool_())))]),
        [{'a, "b': [(9, [True]), (10, None)]}, {'a, "b': []}, None, {'a, "b': None}],
    ),
}
EVERY_TYPE = pa.table({name: pa.array(rows, kind) for name, (_, kind, rows) in COLUMNS.items()})


@pytest.mark.parametrize("format", ["parquet", "csv", "jsonl"])
def test_every_type_comes_back_exactly(
    cluster: mayfly.Cluster, tmp_path: Path, format: Any
) -> None:
    pyarrow.parquet.write_table(EVERY_TYPE, tmp_path / "all.parquet")
    cluster.put(tmp_path, f"all-{format}")
    declared = ", ".join(f"{name} {sql}" for name, (sql, _, _) in COLUMNS.items())
    query = f"CREATE EXTERNAL TABLE a ({declared}) LOCATION 'all-{format}'; SELECT * FROM a"
    assert cluster.sql(query, f"types-{format}", format=format).read().equals(EVERY_TYPE)


def test_a_folder_is_one_table_with_a_column_for_its_days(cluster: mayfly.Cluster) -> None:
    jobs = [
        cluster.sql("SELECT CAST(NULL AS INT) n", "days/day=007", format="csv"),
        cluster.sql("SELECT n FROM (SELECT 1 n) WHERE n > 1", "days/day=1", format="csv"),
        cluster.sql("SELECT 2 n, 'new' note", "days/day=2%3A0"),
        cluster.sql("SELECT 'two' n", "days/day=3"),
    ]
    for job in jobs:
        job.wait()
    assert cluster.read("days/day=1").equals(pa.table({"n": pa.array([], pa.int32())}))
    with pytest.raises(mayfly.MayflyError, match="'days' is not one table.* n "):
        cluster.read("days")

    cluster.sql("SELECT 3 n", "days/day=3", replace=True).wait()
    assert cluster.read("/days/").to_pylist() == [
        {"n": None, "day": "007", "note": None},
        {"n": 2, "day": "2:0", "note": "new"},
        {"n": 3, "day": "3", "note": None},
    ]
    assert jobs[-1].read().to_pylist() == [{"n": "two"}]


@pytest.mark.parametrize("format", ["csv", "jsonl"])
def test_years_need_not_have_four_digits(cluster: mayfly.Cluster, format: Any) -> None:
    query = """SELECT DATE '9999-12-31' + INTERVAL 60 DAY a, DATE '0001-01-01' - INTERVAL 800 DAY b,
        TIMESTAMP '9999-12-31 23:00:00.5' + INTERVAL 2 HOUR c, CAST(NULL AS DATE) d,
        with_timezone(TIMESTAMP '1800-01-01 00:00:00', 'Asia/Tokyo') e,
        ROW(TIME '01:02', uuid '00000000-0000-0000-0000-000000000001',
        CAST('2027-07-01 12:00 Europe/Oslo' AS TIMESTAMP(3) WITH TIME ZONE)) f"""
    stored = cluster.sql(query, f"years-parquet-{format}").read()
    assert cluster.sql(query, f"years-{format}", format=format).read().equals(stored)


def test_columns_match_in_any_letter_case(cluster: mayfly.Cluster) -> None:
    for job in [cluster.sql("SELECT 1 Total", "case/a"), cluster.sql("SELECT 2 total", "case/b")]:
        job.wait()
    assert cluster.read("case").to_pydict() == {"Total": [1, 2]}


def test_the_inner_of_two_folders_counts_in_any_letter_case(cluster: mayfly.Cluster) -> None:
    cluster.sql("SELECT 1 n", "zips/Zip=01/zip=02").wait()
    assert cluster.read("zips").to_pydict() == {"n": [1], "Zip": ["02"]}


def test_a_folder_outranks_a_stored_column_as_in_a_query(cluster: mayfly.Cluster) -> None:
    job = cluster.sql("SELECT DATE '2027-01-04' AS day, 'a' AS s", "late/Day=2027-01-05/s=b")
    assert job.read().to_pylist() == [{"day": datetime.date(2027, 1, 4), "s": "a"}]

    for at, path in enumerate(["late", "late/Day=2027-01-05"]):
        query = cluster.sql(f"CREATE EXTERNAL TABLE t LOCATION '{path}'; SELECT * FROM t", f"q{at}")
        assert query.read().to_pylist() == [{"day": datetime.date(2027, 1, 5), "s": "b"}]
        assert cluster.read(path).equals(query.read())


def test_text_with_a_nul_comes_back_exactly(tmp_path: Path) -> None:
    # Arrow changes its way of parsing once it has seen many long values.
    values = ["an ordinary long value"] * 100_000 + ['a\0"b" and more text', "ACME Ltd\0", "\0"]
    file = tmp_path / "part.csv"
    file.write_text("".join('"' + each.replace('"', '""') + '"\n' for each in values))
    output = {
        "path": "notes",
        "format": "csv",
        "columns": [{"name": "s", "type": "VARCHAR"}],
        "files": [{"file": str(file), "rows": len(values)}],
    }
    assert _tables.read_outputs("notes", [output])["s"].to_pylist() == values


def test_no_value_changes_at_the_edge_of_a_block(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    values = ["\r\n" * 20, "\ufeffmark", '"\n"', None] * 9
    file = tmp_path / "part.csv"
    file.write_bytes(('"' + "\r\n" * 20 + '"\n\ufeffmark\n"""\n"""\n\n').encode() * 9)
    output = {
        "path": "notes",
        "format": "csv",
        "columns": [{"name": "s", "type": "VARCHAR"}],
        "files": [{"file": str(file), "rows": len(values)}],
    }
    for size in range(64, 128):
        monkeypatch.setattr(_tables, "_CSV_BLOCK_BYTES", size)
        assert _tables.read_outputs("notes", [output])["s"].to_pylist() == values
