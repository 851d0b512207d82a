"""Usage: trips.py DIR. Writes taxi trips as Parquet with Polars' defaults and with pyarrow's.

They have decimals of 18 and 38 digits, dates, nanoseconds and unsigned numbers.
"""

import datetime
import random
import sys
from decimal import Decimal

import polars
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 500_000
draw = random.Random(3)
STREETS = [
    f"{draw.choice(['Rue', 'Straße', 'Avenue', 'Calle'])} {draw.getrandbits(20):x}"
    for _ in range(40_000)
]


def column(kind, value):
    return pa.array([value(i) for i in range(ROWS)], kind)


table = pa.table(
    {
        "driven": column(
            pa.date32(),
            lambda _: datetime.date(2026, 1, 1) + datetime.timedelta(draw.randrange(365)),
        ),
        "ended": column(
            pa.timestamp("ns"),
            lambda i: (1_767_225_600_000 + i * 6300 + draw.randrange(10**6)) * 10**6,
        ),
        "cab": column(pa.uint32(), lambda _: draw.randrange(13_000)),
        "riders": column(pa.int8(), lambda _: draw.choice([1, 1, 1, 2, 2, 3, 5, None])),
        "fare": column(
            pa.decimal128(18, 2), lambda _: Decimal(int(draw.lognormvariate(7, 0.7))).scaleb(-2)
        ),
        "tip": column(
            pa.decimal128(38, 4),
            lambda _: Decimal(draw.randrange(90_000)).scaleb(-4) if draw.random() < 0.6 else None,
        ),
        "miles": column(pa.float64(), lambda _: round(draw.expovariate(0.3), 2)),
        "payment": column(
            pa.string(), lambda _: draw.choice(["card", "card", "cash", "app", "void"])
        ),
        "street": column(pa.string(), lambda _: f"{draw.randrange(300)} {draw.choice(STREETS)}"),
    }
)
table = pa.concat_tables([table] * 8)
pq.write_table(table, f"{sys.argv[1]}/trips-pyarrow.parquet")
polars.from_arrow(table).write_parquet(f"{sys.argv[1]}/trips-polars.parquet")
