"""Usage: ads.py DIR. Writes ad impressions as Parquet: in pages as small as Spark's, and with Polars.

It has 32-bit ids, UUIDs as text, costs as doubles, and columns that are nearly always null.
"""

import random
import sys
import uuid

import polars
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 1_000_000
draw = random.Random(4)
SITES = [
    f"{draw.choice(['www', 'm', 'news'])}.{draw.getrandbits(28):x}.example" for _ in range(5000)
]


def column(kind, value):
    return pa.array([value(i) for i in range(ROWS)], kind)


table = pa.table(
    {
        "shown": column(
            pa.timestamp("us"),
            lambda i: 1_798_761_600_000_000 + i * 86_400 + draw.randrange(3_000_000),
        ),
        "request": column(pa.string(), lambda _: str(uuid.UUID(int=draw.getrandbits(128)))),
        "advertiser": column(pa.int32(), lambda _: int(draw.paretovariate(0.6)) % 40_000),
        "visitor": column(pa.int32(), lambda _: draw.getrandbits(26)),
        "site": column(pa.string(), lambda _: SITES[int(draw.paretovariate(0.3)) % len(SITES)]),
        "browser": column(
            pa.string(),
            lambda _: draw.choice(["Chrome"] * 6 + ["Safari"] * 3 + ["Firefox", "Edge", None]),
        ),
        "cost": column(pa.float64(), lambda _: draw.lognormvariate(-6, 1)),
        "visible": column(pa.bool_(), lambda _: draw.random() < 0.7),
        "revenue": column(
            pa.int64(), lambda _: draw.randrange(10**7) if draw.random() < 0.01 else None
        ),
    }
)
table = pa.concat_tables([table] * 6)
pq.write_table(
    table,
    f"{sys.argv[1]}/ads-pages.parquet",
    row_group_size=2_000_000,
    data_page_size=128 << 10,
    write_page_index=True,
)
polars.from_arrow(table).write_parquet(f"{sys.argv[1]}/ads-polars.parquet")
