package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.scalar.SessionTime;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.tables.MaterializedView;
import dev.mayfly.tables.Table;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A {@link Lake} with tables of raw files and materialized views. It deletes what a scheduler
 * would.
 */
final class ViewLake {
  final Lake lake = new Lake();
  final Map<String, Plan> files = new HashMap<>();
  final List<MaterializedView.Damage> damage = new ArrayList<>();

  /** The keys that the last refresh's job read. */
  final Set<String> read = ConcurrentHashMap.newKeySet();

  JobTester tester =
      new JobTester(
          new ForwardingStore(lake.store) {
            @Override
            public InputStream read(String key, long offset, long length, String etag)
                throws IOException {
              read.add(key);
              return super.read(key, offset, length, etag);
            }

            @Override
            public InputStream readUnchecked(String key, long offset, long length, String etag)
                throws IOException {
              return read(key, offset, length, etag);
            }
          });
  Costs costs = Costs.CLOUD;
  Tuning tuning = Tuning.AUTOMATIC;
  Instant now = Instant.EPOCH;
  ZoneId zone = ZoneOffset.UTC;
  String release = "first";

  void declare(String name, String columns) {
    files.put(name, new Plan.Scan(name + "/", Schema.parse(columns), Map.of()));
  }

  void put(String key, String text) throws IOException {
    lake.store.put(key, text.getBytes(UTF_8));
  }

  List<String> keys(String prefix) throws IOException {
    return lake.store.list(prefix).stream().map(ObjectInfo::key).toList();
  }

  Plan query(String sql) throws IOException {
    return new SessionTime(now, zone, _ -> {})
        .during(
            () -> {
              SqlSettings settings = SqlSettings.DEFAULT.inSchema("test").inTimeZone(zone);
              var statement = (Statement.Query) Script.read(sql, settings).statement();
              ParsedQuery parsed = new ParsedQuery(statement.query(), Set.of(), settings);
              Map<TableReference, Plan> scans = new HashMap<>();
              for (TableReference used : parsed.tables()) {
                String name = used.name().table();
                scans.put(
                    used, files.containsKey(name) ? files.get(name) : lake.table(name).scan());
              }
              return parsed.plans(Map.of(), scans).findFirst().orElseThrow();
            });
  }

  View view(String sql) {
    return new View(sql);
  }

  final class View {
    private final String sql;
    private TableCommit.Base base = new TableCommit.Base("view", 0, null);
    private List<String> owned = List.of();

    /** Its index, and then its parts' segments. */
    List<String> cached = List.of();

    /** The data files that its last job wrote. */
    List<String> written = List.of();

    String[] partitioning = {};

    /** Those of its last job. */
    List<String> stages = List.of();

    /** As a scheduler does while an older job runs. */
    boolean keepsReleased;

    private View(String sql) {
      this.sql = sql;
    }

    private Table table() throws IOException {
      return Table.open("view", base.head(), Lake.BUCKET, tester.catalog());
    }

    List<String> dataKeys() throws IOException {
      return table().scan().index().files(List.of()).stream().map(InputFile::key).toList();
    }

    MaterializedView.Refresh plan() throws IOException {
      Plan rows = query(sql);
      List<Schema.Column> columns = new ArrayList<>();
      rows.schema()
          .types()
          .forEach(type -> columns.add(new Schema.Column("c" + columns.size(), type)));
      MaterializedView view =
          base.head() == null
              ? MaterializedView.define(Lake.define("view", new Schema(columns), partitioning), sql)
              : MaterializedView.of(table());
      return view.refresh(
          Stream.of(rows),
          new MaterializedView.Circumstances(release, zone, damage),
          tuning,
          tester.catalog(),
          costs);
    }

    /** Refreshes it, and checks that it then equals its query. */
    MaterializedView.Refresh refresh() throws IOException {
      MaterializedView.Refresh planned = plan();
      read.clear();
      if (!planned.changesNothing()) {
        assertThat(run(planned)).isInstanceOf(TableCommit.NewHeads.class);
      } else {
        lake.store("view", MaterializedView.of(table()).confirmedHead());
        base = new TableCommit.Base("view", base.version() + 1, lake.head("view"));
      }
      assertThat(lake.rows(table().scan())).as(sql).isEqualTo(lake.rows(query(sql)));
      return planned;
    }

    TableCommit.Result run(MaterializedView.Refresh planned) throws IOException {

      JobTester.Committed committed = tester.commit(planned.job(), List.of(base));
      stages = committed.job().stages();
      TableCommit.Result result = committed.result();
      if (result instanceof TableCommit.NewHeads heads) {
        TableCommit.NewHead head = heads.tables().getFirst();
        List<String> released = new ArrayList<>();
        for (String list : head.releaseLists()) {
          new String(lake.store.get(list), UTF_8).lines().skip(1).forEach(released::add);
        }
        base = new TableCommit.Base("view", base.version() + 1, head.head());
        List<String> staying = dataKeys().stream().filter(owned::contains).toList();
        assertThat(Plans.concat(released, staying)).containsExactlyInAnyOrderElementsOf(owned);
        written = dataKeys().stream().filter(head.added()::contains).toList();
        lake.store.delete(keepsReleased ? List.of() : released);
        cached = head.cached();
        lake.owned.addAll(head.added());
        owned = Stream.of(head.added(), cached, staying).flatMap(List::stream).toList();
      }
      return result;
    }
  }
}
