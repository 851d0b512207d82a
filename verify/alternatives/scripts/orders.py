"""Usage: orders.py DIR. Writes files unlike DuckDbComparison's own, with Python's json and pyarrow.

The JSON has spaces, escapes and optional keys. The Parquet has small pages, dictionaries that give
way to plain values, decimals as bytes and timestamps in nanoseconds.
"""

import gzip
import json
import random
import sys
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

draw = random.Random(1)
WORDS = [
    "größe",
    "café",
    "配送",
    "order",
    "late/early",
    '"urgent"',
    "refund",
    "the",
    "a",
    "of",
    "package",
    "naïve",
]


def order(i):
    row = {
        "id": i,
        "at": 1_798_761_600_000 + i * 311,
        "city": f"São {int(draw.paretovariate(0.5)) % 9000}",
        "email": f"user{draw.randrange(300_000)}@mail.example",
        "price": draw.randrange(100_000) / 100,
        "quantity": draw.randrange(1, 50),
        "status": draw.choice(["open", "paid", "shipped", "returned"]),
        "note": " ".join(draw.choices(WORDS, k=draw.randrange(12))),
    }
    row |= {
        f"option_{k}": draw.choice([True, None, draw.random(), "x" * k])
        for k in range(40)
        if draw.random() < 0.3
    }
    return row | {
        "lines": [{"sku": draw.randrange(10**6), "n": n} for n in range(draw.randrange(4))]
    }


rows = [order(i) for i in range(1_000_000)]
text = "".join(json.dumps(row) + "\n" for row in rows[:400_000]).encode()
Path(f"{sys.argv[1]}/orders.jsonl").write_bytes(text)
Path(f"{sys.argv[1]}/orders.jsonl.gz").write_bytes(gzip.compress(text, 6))
columns = {name: [row[name] for row in rows] for name in ("id", "city", "email", "status", "note")}
table = pa.table(
    columns
    | {
        "placed": pa.array([row["at"] * 10**6 for row in rows], pa.timestamp("ns")),
        "quantity": pa.array([row["quantity"] for row in rows], pa.int32()),
        "price": pa.array([Decimal(f"{row['price']:.2f}") for row in rows], pa.decimal128(9, 2)),
    }
)
for codec in ("snappy", "zstd"):
    pq.write_table(
        pa.concat_tables([table] * 4), f"{sys.argv[1]}/orders-{codec}.parquet", compression=codec
    )
