"""Usage: plays.py DIR. Writes one table of video plays as Parquet in six ways, with pyarrow and Polars.

It has nulls in most columns, floats, flags and strings of up to 2 KB. The files differ in their codec,
page version and encodings.
"""

import random
import sys

import polars
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 500_000
draw = random.Random(2)
FRAMES = [
    f"at player.module{n % 37}.step{n}(bundle-{n * 7919 % 1000}.js:{n * 31 % 9000})"
    for n in range(3000)
]


def column(kind, nulls, value):
    return pa.array([None if draw.random() < nulls else value(i) for i in range(ROWS)], kind)


table = pa.table(
    {
        "started": column(
            pa.timestamp("ms"), 0, lambda i: 1_798_761_600_000 + i * 170 + draw.randrange(900)
        ),
        "viewer": column(pa.int64(), 0.3, lambda _: draw.getrandbits(40)),
        "seconds": column(pa.int32(), 0.1, lambda _: int(draw.expovariate(1 / 400))),
        "bitrate": column(pa.float32(), 0.05, lambda _: draw.gauss(4000, 900)),
        "buffered": column(pa.float64(), 0.5, lambda _: draw.random()),
        "muted": column(pa.bool_(), 0.2, lambda _: draw.random() < 0.3),
        "title": column(
            pa.string(), 0.02, lambda _: f"Episode {int(draw.paretovariate(0.4)) % 12_000}"
        ),
        "device": column(pa.string(), 0.4, lambda _: f"{draw.getrandbits(64):016x}"),
        "trace": column(
            pa.string(), 0.9, lambda _: "\n".join(draw.choices(FRAMES, k=draw.randrange(5, 40)))
        ),
    }
)
table = pa.concat_tables([table] * 8)


def write(name, **options):
    pq.write_table(table, f"{sys.argv[1]}/plays-{name}.parquet", **options)


write("snappy")
write("gzip-int96", compression="gzip", use_deprecated_int96_timestamps=True)
write("lz4", compression="lz4")
write("plain", compression="none", use_dictionary=False)
write(
    "v2-zstd",
    compression="zstd",
    data_page_version="2.0",
    use_dictionary=False,
    column_encoding={
        "started": "DELTA_BINARY_PACKED",
        "viewer": "DELTA_BINARY_PACKED",
        "seconds": "DELTA_BINARY_PACKED",
        "bitrate": "BYTE_STREAM_SPLIT",
        "buffered": "BYTE_STREAM_SPLIT",
        "muted": "RLE",
        "title": "DELTA_BYTE_ARRAY",
        "device": "DELTA_LENGTH_BYTE_ARRAY",
        "trace": "DELTA_BYTE_ARRAY",
    },
)
polars.read_parquet(f"{sys.argv[1]}/plays-snappy.parquet").write_parquet(
    f"{sys.argv[1]}/plays-polars.parquet"
)
