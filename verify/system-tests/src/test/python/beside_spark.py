"""Usage: beside_spark.py CATALOG_URL GATEWAY_URL JARS SEED. Shares tables between Spark and Mayfly.

BesideSparkTest starts it, with ADMIN and the MAYFLY_STORAGE_* variables. JARS is a folder with
iceberg-spark-runtime-4.1_2.13 and iceberg-aws-bundle. It needs pyspark 4.1 and a JDK 17 or 21.
"""

import os
import random
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from py4j.protocol import Py4JJavaError
from pyspark.sql import SparkSession

import mayfly

COLUMNS = (
    "id BIGINT NOT NULL, ts TIMESTAMP, city STRING, amount DECIMAL(20, 2), ratio DOUBLE,"
    " tags ARRAY<STRING>, n INT"
)
SHOWN = "id, ts, city, amount, ratio, tags, n"
LAYOUTS = [
    ("", "id DESC"),
    ("PARTITIONED BY (city)", "bucket(4, id), n"),
    ("PARTITIONED BY (days(ts), bucket(2, id))", "city NULLS LAST"),
    ("PARTITIONED BY (truncate(10, amount))", "days(ts), id"),
]
CITIES = ["'oslo'", "'a b:%/é'", "''", "NULL"]
TIMES = ["1969-12-31 23:59:59.999999", "1970-01-01 00:00:00", "2027-01-04 12:00:00.000001"]
UPKEEP = [
    "rewrite_data_files(table => '{}', options => map('rewrite-all', 'true'))",
    "rewrite_position_delete_files(table => '{}', options => map('rewrite-all', 'true'))",
    "rewrite_manifests(table => '{}')",
    "expire_snapshots(table => '{}', older_than => TIMESTAMP '2100-01-01', retain_last => 1)",
]
STEPS = 16
RACERS_TURNS = 10
check = unittest.TestCase()


def start_spark(url: str, jars: str, folder: str) -> SparkSession:
    catalog = {
        "": "org.apache.iceberg.spark.SparkCatalog",
        ".type": "rest",
        ".uri": url,
        ".cache-enabled": "false",
        ".rest-metrics-reporting-enabled": "false",
        ".io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
        ".s3.endpoint": os.environ["MAYFLY_STORAGE_ENDPOINTS"].split(",")[0],
        ".s3.path-style-access": "true",
        ".s3.access-key-id": os.environ["MAYFLY_STORAGE_ACCESS_KEY"],
        ".s3.secret-access-key": os.environ["MAYFLY_STORAGE_SECRET_KEY"],
        ".client.region": os.environ["MAYFLY_STORAGE_REGION"],
    }
    settings = {
        "spark.master": "local[2]",
        "spark.ui.enabled": "false",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.extraClassPath": f"{jars}/*",
        "spark.sql.warehouse.dir": folder,
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.defaultCatalog": "lake",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    } | {f"spark.sql.catalog.lake{name}": value for name, value in catalog.items()}
    return SparkSession.builder.config(map=settings).getOrCreate()


def create(spark: SparkSession, name: str, layout: tuple[str, str], mode: str) -> None:
    modes = ", ".join(f"'write.{verb}.mode' = '{mode}'" for verb in ("delete", "update", "merge"))
    if not layout[0]:
        modes += ", 'write.manifest.compression-codec' = 'snappy'"
    spark.sql(f"CREATE TABLE {name} ({COLUMNS}) {layout[0]} TBLPROPERTIES ({modes})")
    spark.sql(f"ALTER TABLE {name} WRITE ORDERED BY {layout[1]}")


def new_rows(chance: random.Random, count: int) -> str:
    """VALUES with distinct ids, in which {open} and {close} stand around an array."""
    return "VALUES " + ", ".join(
        f"({key}, TIMESTAMP '{chance.choice(TIMES)}', CAST({chance.choice(CITIES)} AS {{text}}),"
        f" {chance.randint(-15, 15) / 100:.2f}, {chance.random():.3f}e0,"
        f" {{open}}'t{key}', NULL{{close}}, 0)"
        for key in chance.sample(range(300), count)
    )


def statement(chance: random.Random) -> str:
    some = chance.choice([f"id % 7 = {chance.randrange(7)}", "city = 'oslo' AND id > 200"])
    source = f"({new_rows(chance, 20)}) s ({SHOWN})"
    return chance.choice(
        [
            f"INSERT INTO {{table}} {new_rows(chance, 40)}",
            f"DELETE FROM {{table}} WHERE {some}",
            f"UPDATE {{table}} SET n = n + 1, city = {chance.choice(CITIES)} WHERE {some}",
            f"MERGE INTO {{table}} t USING (SELECT * FROM {source}) s ON t.id = s.id"
            " WHEN MATCHED AND s.amount < 0 THEN DELETE"
            " WHEN MATCHED THEN UPDATE SET ts = s.ts, n = t.n + 10"
            f" WHEN NOT MATCHED THEN INSERT ({SHOWN}) VALUES (s.{SHOWN.replace(', ', ', s.')})",
        ]
    )


def compare(spark: SparkSession, ours: mayfly.Gateway, shared: str, twin: str) -> None:
    for condition in ("true", "city = 'a b:%/é'", "ts < TIMESTAMP '1970-01-01 00:00:00'"):
        query = f"SELECT {SHOWN} FROM {{}} WHERE {condition}"
        read = [
            spark.sql(query.format(twin)).toArrow(),
            spark.sql(query.format(shared)).toArrow(),
            ours.query(query.format(shared)),
        ]
        texts = [
            sorted(str({**row, "ts": row["ts"].timestamp()}) for row in each.to_pylist())
            for each in read
        ]
        check.assertEqual(texts[0], texts[1], "Spark reads other rows")
        check.assertEqual(texts[0], texts[2], "Mayfly reads other rows")


def take_turns(spark: SparkSession, ours: mayfly.Gateway, name: str, chance: random.Random) -> None:
    """Either engine changes one table, and Spark alone does the same to its twin."""
    for step in range(STEPS):
        sql = f"INSERT INTO {{table}} {new_rows(chance, 150)}" if step == 0 else statement(chance)
        in_spark = {"open": "array(", "close": ")", "text": "STRING"}
        spark.sql(sql.format(table=f"{name}_twin", **in_spark))
        if chance.random() < 2 / 3:
            ours.execute(sql.format(table=name, open="ARRAY[", close="]", text="varchar"))
        else:
            spark.sql(sql.format(table=name, **in_spark))
        if chance.random() < 1 / 4:
            spark.sql(f"CALL lake.system.{chance.choice(UPKEEP).format(name)}").collect()
        if step == STEPS // 2:
            spark.sql(f"ALTER TABLE {name} ADD PARTITION FIELD bucket(3, n)")
        compare(spark, ours, name, f"{name}_twin")


def successes(work: Callable[[], object]) -> int:
    count = 0
    for _ in range(RACERS_TURNS):
        # Spark does not plan again after a conflict, so it could not win without pauses.
        time.sleep(random.uniform(0, 3))
        try:
            work()
            count += 1
        except (Py4JJavaError, mayfly.StatementError) as failure:
            if not any(word in str(failure) for word in ("Validation", "CommitFailed", "conflict")):
                raise
    return count


def race(spark: SparkSession, ours: mayfly.Gateway, name: str) -> None:
    """Both add to the same counters while Spark compacts. No addition may be lost or doubled."""
    totals = f"SELECT count(*) AS c, sum(n) AS s FROM {name} WHERE id % 9 = 0"
    rows, before = spark.sql(totals).collect()[0]
    update = f"UPDATE {name} SET n = n + 1 WHERE id % 9 = 0"
    works: list[Callable[[], object]] = [
        lambda: ours.execute(update),
        lambda: spark.sql(update),
        lambda: spark.sql(f"CALL lake.system.{UPKEEP[0].format(name)}").collect(),
    ]
    with ThreadPoolExecutor(len(works)) as pool:
        done = list(pool.map(successes, works))
    expected = {"c": rows, "s": before + rows * (done[0] + done[1])}
    check.assertEqual(spark.sql(totals).collect()[0].asDict(), expected)
    check.assertEqual(ours.query(totals).to_pylist(), [expected])
    print(f"{name}: Mayfly's updates, Spark's and its compactions that succeeded: {done}")


def main() -> None:
    catalog, gateway, jars, seed = sys.argv[1:]
    ours = mayfly.Gateway(gateway, os.environ["ADMIN"])
    with tempfile.TemporaryDirectory() as folder:
        spark = start_spark(catalog, jars, folder)
        for mode in ("copy-on-write", "merge-on-read"):
            for number, layout in enumerate(LAYOUTS):
                name = f"lake.db.{mode.replace('-', '_')}_{number}"
                create(spark, name, layout, mode)
                create(spark, f"{name}_twin", layout, mode)
                take_turns(spark, ours, name, random.Random(seed + name))
                race(spark, ours, name)
        spark.stop()


main()
