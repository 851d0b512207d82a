"""Usage: spark_tables.py JAR ZIP. Makes the tables that OutsideTablesTest reads.

JAR is iceberg-spark-runtime-4.1_2.13 1.12.0. It needs pyspark 4.1 and a JDK 17 or 21. Spark writes
to a bucket in its memory, and the archive gets that bucket's objects. Among them is what Spark
reads from each snapshot, as expected/TABLE/SNAPSHOT.parquet, and each table's last.metadata.json.
"""

import io
import json
import re
import sys
import tempfile
import uuid
import zipfile
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession

BUCKET = "mayfly"
MERGE_ON_READ = ", ".join(
    f"'write.{verb}.mode' = 'merge-on-read'" for verb in ("delete", "update", "merge")
)


def start_spark(jar: str, folder: str) -> SparkSession:
    catalog = {
        "": "org.apache.iceberg.spark.SparkCatalog",
        ".catalog-impl": "org.apache.iceberg.inmemory.InMemoryCatalog",
        ".cache-enabled": "false",
        ".warehouse": f"s3://{BUCKET}/spark",
    }
    settings = {
        "spark.master": "local[2]",
        "spark.ui.enabled": "false",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.extraClassPath": jar,
        "spark.sql.warehouse.dir": folder,
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "1",
        # It would keep a delete file's keys as bigint, and then match none in a snapshot of ints.
        "spark.sql.iceberg.executor-cache.enabled": "false",
        "spark.sql.defaultCatalog": "lake",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    } | {f"spark.sql.catalog.lake{name}": value for name, value in catalog.items()}
    return SparkSession.builder.config(map=settings).getOrCreate()


def field(name: str, kind: pa.DataType, field_id: int) -> pa.Field:
    return pa.field(name, kind, metadata={"PARQUET:field_id": str(field_id)})


class Table:
    """A table in Spark. What its SQL can't write is committed through Iceberg's library."""

    def __init__(self, spark: SparkSession, name: str, definition: str, properties: str) -> None:
        self.spark = spark
        self.name = name
        self.iceberg: Any = spark._jvm.org.apache.iceberg
        columns, _, partitioning = definition.partition(" BY ")
        self.run(
            f"CREATE TABLE $t ({columns}) USING iceberg TBLPROPERTIES ({properties})"
            + (f" PARTITIONED BY ({partitioning})" if partitioning else "")
        )

    def run(self, *statements: str) -> None:
        for statement in statements:
            self.spark.sql(statement.replace("$t", f"db.{self.name}"))

    def load(self) -> Any:
        session = self.spark._jsparkSession
        return self.iceberg.spark.Spark3Util.loadIcebergTable(session, f"lake.db.{self.name}")

    def put(self, location: str, data: bytes | pa.Table) -> Any:
        if isinstance(data, pa.Table):
            buffer = io.BytesIO()
            pq.write_table(
                data, buffer, compression="zstd", store_schema=False, use_dictionary=False
            )
            data = buffer.getvalue()
        storage = self.load().io()
        stream = storage.newOutputFile(location).create()
        stream.write(data)
        stream.close()
        return storage.newInputFile(location)

    def entry(self, builder: Any, rows: pa.Table, partition: str, metrics: bool) -> Any:
        file = self.put(f"{self.load().location()}/data/{uuid.uuid4()}", rows)
        builder.withInputFile(file).withFormat("parquet").withRecordCount(len(rows))
        if metrics:
            config = self.iceberg.MetricsConfig.getDefault()
            builder.withMetrics(self.iceberg.parquet.ParquetUtil.fileMetrics(file, config))
        return (builder.withPartitionPath(partition) if partition else builder).build()

    def data_file(self, rows: pa.Table, partition: str) -> Any:
        return self.entry(
            self.iceberg.DataFiles.builder(self.load().spec()), rows, partition, False
        )

    def delete_equal(self, rows: pa.Table, ids: list[int], partition: str = "") -> Any:
        """Returns the change, which is not yet committed."""
        gateway = self.spark.sparkContext._gateway
        array = gateway.new_array(gateway.jvm.int, len(ids))
        array[:] = ids
        builder = self.iceberg.FileMetadata.deleteFileBuilder(self.load().spec())
        entry = self.entry(builder.ofEqualityDeletes(array), rows, partition, True)
        return self.load().newRowDelta().addDeletes(entry)

    def finish(self, readable: bool = True) -> None:
        text = self.iceberg.TableMetadataParser.toJson(self.load().operations().current())
        self.put(f"{self.load().location()}/metadata/last.metadata.json", text.encode())
        if not readable:
            return
        snapshots = self.spark.sql(f"SELECT snapshot_id FROM db.{self.name}.snapshots").collect()
        for name in ["now"] + [row[0] for row in snapshots]:
            version = "" if name == "now" else f"VERSION AS OF {name}"
            rows = self.spark.sql(f"SELECT * FROM db.{self.name} {version} ORDER BY 1").toArrow()
            self.put(f"s3://{BUCKET}/expected/{self.name}/{name}.parquet", rows)


def evolved(spark: SparkSession) -> None:
    table = Table(
        spark,
        "evolved",
        "id int, a string, b string, price decimal(5,2), seen timestamp_ntz,"
        " place struct<x:int,y:string>, tags array<struct<k:string>>, counts map<string,int>"
        " BY days(seen)",
        "'format-version' = '1', 'write.metadata.compression-codec' = 'gzip'",
    )
    seen = "timestamp_ntz'1969-12-31 00:00:00' + make_interval(0, 0, 0, 0, id * 5)"
    nested = "array(struct('k' || id)), map('m', id)"
    table.run(
        f"INSERT INTO $t SELECT id, 'a' || id, 'b' || id, id / 4, {seen}, struct(id, 'y'), {nested}"
        " FROM range(0, 10)",
        "ALTER TABLE $t RENAME COLUMN a TO c",
        "ALTER TABLE $t RENAME COLUMN b TO a",
        "ALTER TABLE $t RENAME COLUMN place.x TO z",
        "ALTER TABLE $t ALTER COLUMN id TYPE bigint",
        "ALTER TABLE $t ALTER COLUMN price TYPE decimal(25,2)",
        "ALTER TABLE $t DROP COLUMN c",
        "ALTER TABLE $t ADD COLUMN c string",
        "ALTER TABLE $t ADD COLUMN place.x double",
        "ALTER TABLE $t DROP PARTITION FIELD days(seen)",
        "ALTER TABLE $t ADD PARTITION FIELD bucket(2, id)",
        f"INSERT INTO $t SELECT id, 'a' || id, id / 4, {seen}, struct(id, 'y', 0.5), {nested}, 'c'"
        " FROM range(10, 20)",
        "DELETE FROM $t WHERE id = 12",
    )
    table.finish()


def deleted_by_position(spark: SparkSession) -> None:
    table = Table(
        spark,
        "positions",
        "id bigint, part string, note string BY part",
        f"'format-version' = '2', {MERGE_ON_READ}, 'write.delete.granularity' = 'partition',"
        " 'write.parquet.row-group-size-bytes' = '2000', 'write.parquet.page-row-limit' = '50'",
    )
    insert = "INSERT INTO $t SELECT id, if(id % 2 = 0, 'a b/é:+%', 'z'), 'n' || id % 5 FROM range"
    table.run(
        f"{insert}(0, 1200)",
        f"{insert}(1200, 1400)",
        "DELETE FROM $t WHERE id % 7 = 0",
        "ALTER TABLE $t SET TBLPROPERTIES ('write.delete.granularity' = 'file')",
        "UPDATE $t SET note = 'changed' WHERE id % 11 = 0",
        "ALTER TABLE $t SET TBLPROPERTIES ('format-version' = '3')",
        "DELETE FROM $t WHERE id BETWEEN 100 AND 700 OR id = 1",
    )
    table.finish()


def deleted_by_equality(spark: SparkSession) -> None:
    table = Table(
        spark,
        "equality",
        "id int, part string, note string, old int BY part",
        f"'format-version' = '2', {MERGE_ON_READ}",
    )
    key, part, note = (
        field("id", pa.int32(), 1),
        field("part", pa.string(), 2),
        field("note", pa.string(), 3),
    )

    def rows(fields: list[pa.Field], *columns: list[Any]) -> pa.Table:
        return pa.table(list(columns), schema=pa.schema(fields))

    insert = (
        "INSERT INTO $t SELECT nullif(id div 2, 9), if(id % 2 = 0, 'a', 'b'),"
        " nullif('n' || id % 3, 'n0'), id % 10 FROM range"
    )
    table.run(f"{insert}(0, 60)")
    # An upsert. Its delete file has the new row, whose note is outside the old rows' bounds.
    new = rows([key, part, note], [1], ["a"], ["upserted"])
    table.delete_equal(new, [1], "part=a").addRows(table.data_file(new, "part=a")).commit()
    table.delete_equal(rows([key], [2, 3, None]), [1], "part=b").commit()
    table.run(f"{insert}(4, 12)", "DELETE FROM $t WHERE id = 20")
    table.delete_equal(rows([key], [3, 4]), [1], "part=b").commit()
    table.run("ALTER TABLE $t DROP PARTITION FIELD part")
    table.delete_equal(rows([note, key], [None, "n1", "n2"], [6, 8, 6]), [3, 1]).commit()
    table.delete_equal(rows([field("old", pa.int32(), 4)], [8]), [4]).commit()
    table.run("ALTER TABLE $t ALTER COLUMN id TYPE bigint", "ALTER TABLE $t DROP COLUMN old")
    table.finish()

    table = Table(spark, "nested_key", "id int, who struct<name:string,number:int>", "'a' = 'b'")
    table.run("INSERT INTO $t SELECT id, struct('w' || id, nullif(id % 4, 3)) FROM range(0, 12)")
    who = field("who", pa.struct([field("number", pa.int32(), 4)]), 2)
    table.delete_equal(rows([who], [{"number": 1}, {"number": None}]), [4]).commit()
    table.finish()


def adopted(spark: SparkSession) -> None:
    table = Table(
        spark,
        "adopted",
        "id bigint, name string, place struct<x:bigint>, tags array<struct<k:string>>,"
        " counts map<string,struct<n:bigint>>, day date, region string, rate decimal(4,1)"
        " BY day, region, rate",
        "'format-version' = '3'",
    )
    mapping = table.iceberg.mapping
    names = json.loads(
        mapping.NameMappingParser.toJson(mapping.MappingUtil.create(table.load().schema()))
    )
    names[1]["names"].append("title")
    table.load().updateProperties().set("schema.name-mapping.default", json.dumps(names)).commit()
    counts = pa.map_(pa.string(), pa.struct([("n", pa.int64())]))
    first = {
        "title": ["one", None],
        "id": [1, 2],
        "unmapped": [7, 8],
        "place": [{"w": 0, "x": 5}, None],
        "tags": [[{"k": "t"}], []],
        "counts": pa.array([[("m", {"n": 3})], []], counts),
    }
    append = table.load().newAppend()
    append.appendFile(table.data_file(pa.table(first), "day=1969-12-31/region=eu/rate=1.5"))
    nowhere = "day=2027-01-04/region=__HIVE_DEFAULT_PARTITION__/rate=-2.0"
    append.appendFile(table.data_file(pa.table({"id": [3], "name": ["three"]}), nowhere)).commit()
    table.run("ALTER TABLE $t RENAME COLUMN name TO label")
    text = table.iceberg.types.Types.fromPrimitiveString("string")
    literal = table.iceberg.expressions.Expressions.lit
    change = table.load().updateSchema().addColumn(None, "tier", text, None, literal("basic"))
    change.addColumn("place", "unit", text, None, literal("km")).commit()
    table.run(
        "INSERT INTO $t VALUES (4, 'four', struct(1, null), null, null, date'2027-01-04', 'us', 0, null)"
    )
    table.finish()


def unreadable(spark: SparkSession) -> None:
    for name, properties in {
        "orc": "'write.format.default' = 'orc'",
        "avro": "'write.format.default' = 'avro'",
        "avro_deletes": f"{MERGE_ON_READ}, 'write.delete.format.default' = 'avro'",
    }.items():
        table = Table(spark, name, "id bigint", properties)
        table.run("INSERT INTO $t SELECT * FROM range(0, 3, 1, 1)", "DELETE FROM $t WHERE id = 1")
        table.finish(readable=False)
    table = Table(spark, "variants", "id bigint, document variant", "'format-version' = '3'")
    table.run("INSERT INTO $t SELECT 1, parse_json('[1]')")
    table.finish(readable=False)


def typed(spark: SparkSession) -> None:
    table = Table(
        spark,
        "typed",
        "id int, flag boolean, ratio float, amount double, instant timestamp, seen timestamp_ntz,"
        " bytes binary BY flag, ratio, instant, seen, bytes",
        "'format-version' = '2'",
    )
    table.run(
        "INSERT INTO $t VALUES (2, null, null, null, null, null, null), (1, true, 0.1, double('NaN'),"
        " timestamp'2027-01-04 05:06:07.123456+02:00', timestamp_ntz'1900-01-01 00:00:01', X'00ff')"
    )
    table.finish()


def main(jar: str, archive: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        spark = start_spark(jar, folder)
        spark.sql("CREATE NAMESPACE db")
        for make in evolved, deleted_by_position, deleted_by_equality, adopted, unreadable, typed:
            make(spark)
        storage = spark._jvm.org.apache.iceberg.inmemory.InMemoryFileIO()
        objects = storage.getClass().getDeclaredField("IN_MEMORY_FILES")
        objects.setAccessible(True)
        with zipfile.ZipFile(archive, "w", zipfile.ZIP_DEFLATED) as out:
            for location, data in sorted(objects.get(None).items()):
                earlier = re.search(r"/\d{5}-[^/]*\.json$", location)
                if not earlier or "evolved/metadata/00001" in location:
                    out.writestr(location.removeprefix(f"s3://{BUCKET}/"), data)


if __name__ == "__main__":
    main(*sys.argv[1:])
