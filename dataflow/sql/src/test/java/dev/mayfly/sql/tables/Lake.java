package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.tables.RowChange;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableDefinition;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.Upkeep;
import dev.mayfly.tables.commit.Retention;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Tables in memory, with a map for their catalog. In a query, {@code t_ids} is t with its row ids.
 */
final class Lake {
  static final String BUCKET = "lake";

  final MemoryStore store = new MemoryStore();
  JobTester tester = new JobTester(store);
  Tuning tuning = Tuning.AUTOMATIC;
  Costs costs = Costs.CLOUD;
  int level = Table.SETTINGS_LEVEL;
  JobOutput lastJob;

  /** The keys that commits have added and not released, but for heads. */
  final Set<String> owned = new HashSet<>();

  private final Map<String, TableCommit.Base> tables = new HashMap<>();

  static Table define(String name, Schema columns, String... partitioning) {
    List<TableColumn> optional =
        columns.columns().stream()
            .map(each -> new TableColumn(each.name(), each.type(), false, null))
            .toList();
    return Table.define(
        name,
        new TableDefinition(optional, List.of(partitioning), List.of(), null),
        BUCKET,
        Table.SETTINGS_LEVEL);
  }

  void create(String name, String columns, String... partitioning) throws IOException {
    store(name, define(name, Schema.parse(columns), partitioning));
  }

  void createAs(String name, Plan rows, String... partitioning) throws IOException {
    tables.put(name, new TableCommit.Base(name, 0, null));
    commit(name, plan(TableWrite.append(define(name, rows.schema(), partitioning)), rows));
  }

  void alter(String name, TableChange change) throws IOException {
    store(name, table(name).alter(change));
  }

  void rollBack(String name, long snapshot) throws IOException {
    Table table = table(name);
    commit(
        name,
        plan(
            TableWrite.alter(table, List.of(new TableChange.RollBack(snapshot))),
            new Plan.Values(table.schema(), List.of())));
  }

  void store(String name, Table table) throws IOException {
    store(name, table.metadata());
  }

  void store(String name, byte[] bytes) throws IOException {
    String key = "heads/" + UUID.randomUUID() + ".metadata.json";
    store.put(key, bytes);
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    swap(name, new StoredObject(key, bytes.length, (int) crc.getValue(), 0));
  }

  private void swap(String name, StoredObject head) {
    tables.compute(
        name, (_, old) -> new TableCommit.Base(name, old == null ? 1 : old.version() + 1, head));
  }

  StoredObject head(String name) {
    return tables.get(name).head();
  }

  Table table(String name) throws IOException {
    return Table.open(name, head(name), BUCKET, tester.catalog()).atLevel(level);
  }

  Plan query(String sql) throws IOException {
    SqlSettings settings = SqlSettings.DEFAULT.inSchema("test");
    var statement = (Statement.Query) Script.read(sql, settings).statement();
    ParsedQuery parsed = new ParsedQuery(statement.query(), Set.of(), settings);
    Map<TableReference, Plan> scans = new HashMap<>();
    for (TableReference used : parsed.tables()) {
      String name = used.name().table();
      Table table = table(name.replace("_ids", ""));
      scans.put(used, name.endsWith("_ids") ? table.scanWithRowIds() : table.scan());
    }
    return parsed.plans(Map.of(), scans).findFirst().orElseThrow();
  }

  TaskGraph plan(TableWrite write, Plan rows) throws IOException {
    return write.plan(Stream.of(rows), tuning, tester.catalog(), costs);
  }

  TaskGraph inserting(String name, String sql) throws IOException {
    return plan(TableWrite.append(table(name)), query(sql));
  }

  TaskGraph deleting(String name, String condition) throws IOException {
    return plan(
        TableWrite.delete(table(name)),
        query("SELECT \"$path\", \"$pos\" FROM " + name + "_ids WHERE " + condition));
  }

  TaskGraph expiring(String name, Retention kept) throws IOException {
    return Upkeep.expire(table(name), kept, tester.catalog());
  }

  /** Has all three kinds of change write delete files, or none. */
  void mergeOnRead(String name, boolean wanted) throws IOException {
    for (RowChange change : RowChange.values()) {
      alter(
          name,
          new TableChange.SetProperty(
              change.property(), wanted ? RowChange.MERGE_ON_READ : RowChange.COPY_ON_WRITE));
    }
  }

  long insert(String name, String sql) throws IOException {
    return commit(name, inserting(name, sql));
  }

  /** Runs a job on the table as it is now, and seals it unless it meets a conflict. */
  TableCommit.Result attempt(String name, TaskGraph job) throws IOException {
    return attempt(List.of(name), job);
  }

  TableCommit.Result attempt(List<String> names, TaskGraph job) throws IOException {
    JobTester.Committed run = tester.commit(job, names.stream().map(tables::get).toList());
    lastJob = run.job();
    if (run.result() instanceof TableCommit.NewHeads heads) {
      for (int index = 0; index < names.size(); index++) {
        seal(names.get(index), heads.tables().get(index));
      }
      sweep();
    }
    return run.result();
  }

  private void seal(String name, TableCommit.NewHead table) throws IOException {
    swap(name, table.head());
    for (String list : table.releaseLists()) {
      for (String key : text(list).lines().skip(1).toList()) {
        assertThat(owned.remove(key)).as("the table had " + key).isTrue();
      }
    }
    owned.addAll(table.added());
  }

  /** Deletes at once all metadata that no table has. Data stays, as if planned jobs pinned it. */
  private void sweep() throws IOException {
    store.delete(
        keys().stream()
            .filter(key -> key.matches("_mayfly/.*(avro|\\p{XDigit}{8}\\.json)"))
            .filter(key -> !owned.contains(key))
            .toList());
  }

  List<String> keys() throws IOException {
    return store.list("").stream().map(each -> each.key()).toList();
  }

  String text(String key) throws IOException {
    return new String(store.get(key), ISO_8859_1);
  }

  /** Returns the count of rows. */
  long commit(String name, TaskGraph job) throws IOException {
    TableCommit.Result result = attempt(name, job);
    assertThat(result).isInstanceOf(TableCommit.NewHeads.class);
    return ((TableCommit.NewHeads) result).rows();
  }

  List<String> rows(String sql) throws IOException {
    return rows(query(sql));
  }

  /** The keys of the data files and delete files that some snapshot has. */
  Set<String> filesOfSnapshots(String name) throws IOException {
    Set<String> keys = new HashSet<>();
    for (Row snapshot : described(name, "snapshots")) {
      for (InputFile file :
          table(name).scanVersion(snapshot.getLong("snapshot_id")).index().files(List.of())) {
        keys.add(file.key());
        Stream.ofNullable(file.amendments())
            .forEach(own -> keys.add(own.deletes().getFirst().file().key()));
      }
    }
    return keys;
  }

  /** As sorted lines of CSV. */
  List<String> rows(Plan plan) throws IOException {
    return new JobTester(store).run(new Output(plan, "csv")).sortedLines();
  }

  /** The keys of the files that a query of one table would read. */
  List<String> files(String sql) throws IOException {
    List<String> keys = new ArrayList<>();
    for (Plan.Scan scan : Planner.scansOf(query(sql))) {
      scan.index().files(scan.conditions()).forEach(file -> keys.add(file.key()));
    }
    return keys;
  }

  List<Row> described(String name, String kind) throws IOException {
    Plan.Values values = table(name).metadataTable(kind).orElseThrow().whole();
    return values.rows().stream()
        .map(row -> Row.named(values.schema(), row.values().toArray()))
        .toList();
  }

  long lastSnapshot(String name) throws IOException {
    return (Long) described(name, "snapshots").getLast().get("snapshot_id");
  }
}
