package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.IcebergOptions;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.tables.outside.OutsideFiles;
import dev.mayfly.tables.outside.OutsideTable;
import dev.mayfly.testkit.JobTester;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** A bucket with the tables that src/test/python/spark_tables.py had Spark write. */
final class SparkTables {
  final MemoryStore store = new MemoryStore();
  final OutsideFiles files =
      new OutsideFiles(
          this::whole, key -> whole(key).available(), prefix -> keys(prefix, ""), "mayfly");

  SparkTables() {
    load("/spark-tables.zip");
  }

  void load(String resource) {
    try (var zip = new ZipInputStream(getClass().getResourceAsStream(resource))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        store.put(entry.getName(), zip.readAllBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private InputStream whole(String key) throws IOException {
    if (store.head(key).isEmpty()) {
      throw new BadInputException(key + " is missing.");
    }
    return new ByteArrayInputStream(store.get(key));
  }

  static String headOf(String table) {
    return "spark/db/" + table + "/metadata/last.metadata.json";
  }

  String metadata(String table) throws IOException {
    return new String(store.get(headOf(table)), UTF_8);
  }

  OutsideTable table(String name) throws IOException {
    return at(headOf(name));
  }

  OutsideTable at(String location) throws IOException {
    return OutsideTable.open(location, IcebergOptions.parse(Map.of("format", "iceberg")), files);
  }

  List<String> keys(String prefix, String ending) throws IOException {
    return store.list(prefix).stream()
        .map(ObjectInfo::key)
        .filter(key -> key.endsWith(ending))
        .toList();
  }

  /** What Spark read from a snapshot, or from the table as it is for {@code now}. */
  static Plan expected(String table, String snapshot, Schema columns) {
    return new Plan.Scan("expected/" + table + "/" + snapshot + ".parquet", columns, Map.of());
  }

  /** A query in which these rows are t. */
  static Plan query(String sql, Plan rows) {
    var statement = (Statement.Query) Script.read(sql, SqlSettings.DEFAULT).statement();
    return new ParsedQuery(statement.query(), Set.of("t"), SqlSettings.DEFAULT)
        .plans(Map.of("t", rows), Map.of())
        .findFirst()
        .orElseThrow();
  }

  /** As sorted lines of JSON. */
  List<String> rows(Plan plan) throws IOException {
    return new JobTester(store).run(new Output(plan, "jsonl")).sortedLines();
  }
}
