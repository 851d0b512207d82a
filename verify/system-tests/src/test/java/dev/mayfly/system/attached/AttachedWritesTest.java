package dev.mayfly.system.attached;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.statements.Outcome;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.IcebergServer;
import dev.mayfly.system.fixture.OtherEngine;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.Shouting;
import dev.mayfly.system.statements.Analyst;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mayfly writes another catalog's tables beside another engine, which reads the same rows. */
class AttachedWritesTest {
  private static final Schema COLUMNS =
      new Schema(
          Types.NestedField.required(1, "id", Types.LongType.get()),
          Types.NestedField.optional(2, "part", Types.StringType.get()),
          Types.NestedField.optional(3, "note", Types.StringType.get()));
  private static final PartitionSpec BY_PART =
      PartitionSpec.builderFor(COLUMNS).identity("part").build();

  /** By a table's name, what happens just before each request for it. */
  private static final Map<String, Callable<?>> MEANWHILE = new ConcurrentHashMap<>();

  private static TestCluster cluster;
  private static IcebergServer server;
  private static HttpProxy proxy;
  private static OtherEngine other;
  private static Analyst sql;

  private interface Work {
    void run() throws IOException;
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(1));
    server = IcebergServer.beside(cluster);
    proxy = new HttpProxy();
    proxy.follow(
        request -> {
          MEANWHILE.getOrDefault(request.replaceFirst(".*/", ""), () -> null).call();
          return HttpProxy.Fate.PASS;
        });
    other = new OtherEngine(cluster, server);
    sql = Analyst.inNewSchema(cluster, "own");
    sql.run(server.attaching("lake", proxy.forwardTo(server.url())));
  }

  @AfterAll
  static void stop() throws Exception {
    if (other != null) {
      other.close();
    }
    proxy.close();
    server.close();
    cluster.close();
  }

  private static Table create(String name, PartitionSpec spec, String mode) {
    server
        .catalog()
        .createTable(
            TableIdentifier.of("db", name),
            COLUMNS,
            spec,
            Map.of(
                "write.delete.mode",
                mode,
                "write.update.mode",
                mode,
                "write.merge.mode",
                mode,
                "commit.manifest.min-count-to-merge",
                mode.equals("merge-on-read") ? "2" : "100"));
    return other.table(name);
  }

  private static String nameFor(String test, String mode) {
    return test + "_" + mode.replace('-', '_');
  }

  /** Runs a statement, and has a rival act once that is planned. */
  private static Outcome.Finished racing(String table, String statement, Work rival)
      throws IOException {
    var requests = new AtomicInteger();
    var acted = new AtomicBoolean();
    MEANWHILE.put(
        table,
        () -> {
          // A gateway's requests come side by side, and all must wait for the rival.
          synchronized (requests) {
            if (requests.incrementAndGet() == 2) {
              rival.run();
              acted.set(true);
            }
          }
          return null;
        });
    Outcome.Finished done = sql.run(statement.formatted("lake.db." + table));
    assertThat(acted).isTrue();
    return done;
  }

  private static List<String> mayflysRows(String table) throws IOException {
    return sql.rows("SELECT * FROM lake.db." + table).stream()
        .map(row -> row.replace(' ', '|'))
        .sorted()
        .toList();
  }

  private static void assertBothRead(String table, String... rows) throws IOException {
    assertThat(other.rows(table)).containsExactly(rows);
    assertThat(mayflysRows(table)).containsExactly(rows);
  }

  @Test
  void anInsertFollowsTheTablesDefinitionAndSpendsItsKey() throws Exception {
    Table table = create("inserted", BY_PART, "copy-on-write");
    table.replaceSortOrder().desc("id").commit();
    table.updateSchema().deleteColumn("note").commit();
    table.updateSchema().addColumn("Note", Types.StringType.get()).commit();
    table.updateProperties().set("write.metadata.metrics.column.Note", "counts").commit();
    Analyst keyed = sql.withKey("inserted/1");
    String insert =
        "INSERT INTO lake.db.inserted (note, id, part) VALUES ('x', 1, 'a'), ('y', 2, 'a'), ('z',"
            + " 3, 'b:%')";

    assertThat(keyed.run(insert).rows()).isEqualTo(3);
    other.append("inserted", "4|b|w");
    assertThat(keyed.run(insert).repeat()).isTrue();

    assertBothRead("inserted", "1|a|x", "2|a|y", "3|b:%|z", "4|b|w");
    assertThat(other.rows("inserted", "part = 'b:%' and id > 2")).containsExactly("3|b:%|z");
    assertThat(sql.rows("SELECT id FROM lake.db.inserted WHERE part = 'a'"))
        .containsExactly("2", "1");
    assertThat(other.filesOf("inserted"))
        .filteredOn(file -> file.location().contains("mayfly-"))
        .hasSize(2)
        .allSatisfy(
            file -> {
              assertThat(file.location()).startsWith("s3://lake/tables/db/inserted/data/");
              assertThat(file.sortOrderId()).isEqualTo(1);
              assertThat(file.lowerBounds()).containsOnlyKeys(1, 2);
            });
    sql.assertRefused(
        "INSERT INTO lake.db.inserted SELECT nullif(id, 4), part, note FROM lake.db.inserted",
        "NOT NULL");
  }

  @Test
  void anOverwriteReplacesOnlyItsPartitions() throws Exception {
    create("overwritten", BY_PART, "copy-on-write");
    other.append("overwritten", "1|a|x", "2|b|x", "3|c|x");

    sql.run("INSERT OVERWRITE lake.db.overwritten VALUES (4, 'a', 'new')");
    sql.run(
        "INSERT OVERWRITE lake.db.overwritten PARTITION (part = 'b') SELECT 5, 'no' WHERE false");
    racing(
        "overwritten",
        "INSERT OVERWRITE %s VALUES (6, 'a', 'last')",
        () -> other.compact("overwritten"));

    assertBothRead("overwritten", "3|c|x", "6|a|last");
  }

  @Test
  void anOverwriteIsNotHinderedByDeleteFilesOfAnEarlierPartitioning() throws Exception {
    create("respecified", PartitionSpec.unpartitioned(), "merge-on-read");
    other.table("respecified").updateSpec().addField("part").commit();
    other.append("respecified", "5|a|x", "6|b|x", "7|c|x", "8|c|x");
    other.deleteKeys("respecified", "2", "3", "8");

    sql.run("INSERT OVERWRITE lake.db.respecified VALUES (2, 'a', 'new')");
    sql.run("INSERT OVERWRITE lake.db.respecified PARTITION (part = 'b') VALUES (3, 'new')");

    assertThat(mayflysRows("respecified")).containsExactly("2|a|new", "3|b|new", "7|c|x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy-on-write", "merge-on-read"})
  void rowsChangeAsTheWriteModeSays(String mode) throws Exception {
    String name = nameFor("changed", mode);
    Table table = create(name, BY_PART, mode);
    other.append(name, "1|a|x", "2|a|x", "3|a|x", "4|a|x", "5|a|x", "6|a|x", "7|b|x");
    String whole = "lake.db." + name;

    assertThat(sql.run("DELETE FROM " + whole + " WHERE id IN (1, 7)").rows()).isEqualTo(2);
    assertThat(sql.run("UPDATE " + whole + " SET part = 'c' WHERE id <= 2").rows()).isEqualTo(1);
    sql.run(
        "MERGE INTO %s t USING (VALUES (1), (3), (4)) s (id) ON t.id = s.id".formatted(whole)
            + " WHEN MATCHED AND s.id = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET note = 'y'"
            + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'b', 'new')");
    table.refresh();
    long last = table.currentSnapshot().snapshotId();
    assertThat(sql.run("DELETE FROM " + whole + " WHERE id = 3").rows()).isZero();

    assertBothRead(name, "1|b|new", "2|c|x", "4|a|y", "5|a|x", "6|a|x");
    table.refresh();
    assertThat(table.currentSnapshot().snapshotId()).isEqualTo(last);
    assertThat(table.currentSnapshot().summary())
        .containsEntry("total-delete-files", mode.equals("merge-on-read") ? "3" : "0");
    assertThat(sql.run("DELETE FROM " + whole + " WHERE part = 'a'").rows()).isEqualTo(3);
    assertBothRead(name, "1|b|new", "2|c|x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy-on-write", "merge-on-read"})
  void rowsThatOthersHaveDeletedStayDeleted(String mode) throws Exception {
    String name = nameFor("keys", mode);
    create(name, PartitionSpec.unpartitioned(), mode);
    other.append(name, "1|a|x", "2|a|x", "3|a|x", "4|a|x", "5|a|x");
    other.deleteKeys(name, "1");

    Outcome.Finished done =
        racing(
            name, "UPDATE %s SET note = 'y' WHERE id <= 3", () -> other.deleteKeys(name, "2", "5"));

    assertThat(done.rows()).isEqualTo(1);
    assertThat(mayflysRows(name)).containsExactly("3|a|y", "4|a|x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy-on-write", "merge-on-read"})
  void aChangeFollowsACompactionARewriteAndARollBack(String mode) throws Exception {
    String name = nameFor("followed", mode);
    create(name, BY_PART, mode);
    other.append(name, "1|a|x", "2|a|x", "3|a|x", "4|a|x", "5|a|x", "6|a|x");

    racing(name, "DELETE FROM %s WHERE id = 1", () -> other.compact(name));
    racing(name, "UPDATE %s SET note = 'y' WHERE id = 2", () -> other.delete(name, "id = 3"));
    long before = other.table(name).currentSnapshot().snapshotId();
    other.append(name, "9|b|undone");
    racing(
        name,
        "INSERT INTO %1$s SELECT max(id) + 1, 'b', 'next' FROM %1$s",
        () -> other.table(name).manageSnapshots().rollbackTo(before).commit());

    assertBothRead(name, "2|a|y", "4|a|x", "5|a|x", "6|a|x", "7|b|next");
  }

  @Test
  void aMergeSeesAKeyThatARivalPutIntoAnotherPartition() throws Exception {
    create("merged", BY_PART, "copy-on-write");

    racing(
        "merged",
        "MERGE INTO %s t USING (VALUES (1)) s (id) ON t.id = s.id"
            + " WHEN MATCHED THEN UPDATE SET note = 'seen'"
            + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'a', 'ours')",
        () -> other.append("merged", "1|b|theirs"));

    assertBothRead("merged", "1|b|seen");
  }

  @Test
  void aRivalElsewhereIsNoConflictButANewPartitioningIs() throws Exception {
    Table table = create("beside", BY_PART, "copy-on-write");
    other.append("beside", "1|a|x");

    var rivalAt = new AtomicLong();
    Outcome.Finished apart =
        racing(
            "beside",
            "DELETE FROM %s WHERE part = 'a'",
            () -> {
              other.append("beside", "2|b|x");
              rivalAt.set(System.currentTimeMillis());
            });
    racing(
        "beside",
        "INSERT INTO %s (id, part) VALUES (3, 'c')",
        () -> {
          table.refresh();
          table.updateSpec().addField(Expressions.bucket("id", 4)).commit();
        });

    assertThat(cluster.client().api().status(apart.job()).submittedAt()).isLessThan(rivalAt.get());
    assertThat(other.rows("beside")).containsExactly("2|b|x", "3|c|None");
    assertThat(other.filesOf("beside"))
        .extracting(DataFile::specId)
        .containsExactlyInAnyOrder(0, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateRetryDoesNotUndoNewerWork(boolean hadAJob) throws Exception {
    String name = "late_" + hadAJob;
    create(name, BY_PART, "copy-on-write");
    other.append(name, "1|a|old", "2|b|old");
    if (hadAJob) {
      sql.run("CREATE TABLE " + name + " AS SELECT 0 AS n");
    }
    String overwrite =
        "INSERT OVERWRITE lake.db." + name + " SELECT 10 / n, '%s', 'ours' FROM " + name;
    for (String part : List.of("a", "b")) {
      sql.withKey(name + part)
          .assertRefused(overwrite.formatted(part), hadAJob ? "zero" : "does not exist");
    }
    sql.run("CREATE OR REPLACE TABLE " + name + " AS SELECT 2 AS n");
    other.append(name, "3|a|newer");

    sql.withKey(name + "a").assertRefused(overwrite.formatted("a"), name + " has been written");
    sql.withKey(name + "b").run(overwrite.formatted("b"));

    assertBothRead(name, "1|a|old", "3|a|newer", "5|b|ours");
  }

  @Test
  void aRetryOfASendThatFailedInPlanningUndoesNoRollBackAndNoOtherTable() throws Exception {
    String overwrite = "INSERT OVERWRITE lake.db.%s SELECT n, 'a', 'ours' FROM arrives_late";
    for (String name : List.of("rolled", "expired", "swapped", "rebuilt")) {
      create(name, BY_PART, "copy-on-write");
      other.append(name, "1|a|" + name);
    }
    other.delete("rolled", "id = 1");
    other.delete("expired", "id = 1");
    for (String name : List.of("rolled", "expired", "swapped")) {
      sql.withKey(name).assertRefused(overwrite.formatted(name), "does not exist");
    }
    var _ = undoTheLast("rolled");
    long undone = undoTheLast("expired");
    other.table("expired").expireSnapshots().expireSnapshotId(undone).commit();
    server.catalog().dropTable(TableIdentifier.of("db", "swapped"), false);
    server
        .catalog()
        .renameTable(TableIdentifier.of("db", "rebuilt"), TableIdentifier.of("db", "swapped"));
    sql.run("CREATE TABLE arrives_late AS SELECT 2 AS n");

    for (String name : List.of("rolled", "expired", "swapped")) {
      sql.withKey(name).assertRefused(overwrite.formatted(name), name + " has been written");
    }
  }

  private static long undoTheLast(String name) {
    Table table = other.table(name);
    Snapshot last = table.currentSnapshot();
    table.manageSnapshots().rollbackTo(last.parentId()).commit();
    return last.snapshotId();
  }

  @Test
  void aRetriedFileNoticesThatAnAttachedInputHasChanged() throws Exception {
    create("input", BY_PART, "copy-on-write");
    other.append("input", "1|a|x");
    sql.run("CREATE TABLE copied (id bigint)");
    List<String> send =
        List.of(
            "sql",
            "INSERT INTO own.copied SELECT id FROM lake.db.input; SELECT * FROM own.copied",
            "--output=copied",
            "--key=copied",
            "--retry");
    Command.run(cluster.folder(), send.subList(0, 4).toArray()).assertSucceeded();
    sql.run("GRANT SELECT ON lake.db.input TO somebody");
    Command.run(cluster.folder(), send.toArray()).assertSucceeded();

    other.append("input", "2|a|late");

    Command.run(cluster.folder(), send.toArray()).assertFailedWith("changed");
  }

  @Test
  void anExplanationCreatesNoTable() throws Exception {
    Command.run(cluster.folder(), "sql", "CREATE TABLE lake.db.explained (id int)", "--explain")
        .assertFailedWith("can't be explained");

    assertThat(server.catalog().tableExists(TableIdentifier.of("db", "explained"))).isFalse();
  }

  @Test
  void aFileWithNoIdsIsRewrittenWithAllItsValues() throws Exception {
    Table table = create("adopted", BY_PART, "copy-on-write");
    other.adopt("adopted", "1|a|x", "2|a|y");
    table.refresh();
    table.updateSchema().renameColumn("note", "remark").commit();

    sql.run("DELETE FROM lake.db.adopted WHERE id = 1");

    assertBothRead("adopted", "2|a|y");
  }

  @Test
  void theCommandAndAJavaJobWriteThereToo(@TempDir Path dir) throws Exception {
    sql.run("CREATE TABLE lake.db.words (word varchar, id int)");
    Command.run(cluster.folder(), "sql", "INSERT INTO lake.db.words VALUES ('a', 1)")
        .assertSucceeded();
    Command.run(
            cluster.folder(),
            "submit",
            TestJar.path(),
            Shouting.class.getName(),
            "--key=words",
            "lake.db.words",
            "lake.db.words")
        .assertSucceeded();

    assertBothRead("words", "A|1", "a|1");
    assertThat(sql.rows("EXPLAIN DELETE FROM lake.db.words WHERE id = 1")).isNotEmpty();
    sql.run("TRUNCATE TABLE lake.db.words");
    assertBothRead("words");
  }

  @Test
  void aTypeThatIsNotWrittenAndAFolderBeyondThePrefixesAreRefused() {
    Table table = create("odd", BY_PART, "copy-on-write");
    table.updateLocation().setLocation("s3://lake/elsewhere").commit();
    sql.assertRefused("DELETE FROM lake.db.odd", "none of its catalog's prefixes");
    table.updateSchema().addColumn("digest", Types.FixedType.ofLength(4)).commit();
    sql.assertRefused("DELETE FROM lake.db.odd", "digest has the type fixed[4]");
  }

  @Test
  void filesHaveTheSchemeOfTheirTable() throws Exception {
    sql.run(
        "CREATE TABLE lake.db.hadoop (id bigint) WITH (location = 's3a://lake/tables/hadoop/')");
    other
        .table("hadoop")
        .updateProperties()
        .set("write.manifest.compression-codec", "snappy")
        .commit();
    sql.run("INSERT INTO lake.db.hadoop VALUES 1, 2");
    sql.run("DELETE FROM lake.db.hadoop WHERE id = 1");

    assertBothRead("hadoop", "2");
    assertThat(other.filesOf("hadoop"))
        .singleElement()
        .matches(file -> file.location().startsWith("s3a://lake/tables/hadoop/data/"));
  }

  @ParameterizedTest
  @CsvSource({
    "format-version, 1, format version 1",
    "format-version, 3, format version 3",
    "write.format.default, orc, files in orc"
  })
  void whatIsNotWrittenIsRefusedByName(String property, String value, String problem) {
    String name = "refused_" + value;
    server
        .catalog()
        .createTable(TableIdentifier.of("db", name), COLUMNS, BY_PART, Map.of(property, value));

    sql.assertRefused(
        "INSERT INTO lake.db." + name + " VALUES (1, 'a', 'x')", "can't write", problem);
  }
}
