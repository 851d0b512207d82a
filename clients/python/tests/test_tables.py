import datetime
import math
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet
import pytest

import mayfly

COLUMNS = {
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
