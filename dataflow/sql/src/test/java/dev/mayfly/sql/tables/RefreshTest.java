package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.reuse.TableUse;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.tables.MaterializedView;
import dev.mayfly.tables.commit.EngineBuild;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The edges of what a materialized view reuses. */
class RefreshTest {
  private static final String TOTALS =
      "SELECT id, sum(n * rate) FROM t JOIN rates USING (id) GROUP BY id";

  private final ViewLake views = new ViewLake();

  @BeforeEach
  void fill() throws IOException {
    views.declare("t", "id BIGINT, n BIGINT, day INTEGER");
    views.declare("rates", "id BIGINT, rate BIGINT");
    views.put("rates/a.csv", "id,rate\n1,10\n2,20\n");
    addDay(1);
    addDay(2);
  }

  private void addDay(int day) throws IOException {
    views.put("t/day=" + day + "/a.csv", "id,n\n" + ("1," + day + "\n2,7\n3,0\n").repeat(20));
  }

  private static List<String> notes(MaterializedView.Refresh refresh) {
    return refresh.uses().stream().map(use -> use.table() + " " + use.note()).toList();
  }

  @Test
  void storedPartsPassThroughALevelWhoseReadersWerePlannedWithIt() throws IOException {
    views.tester = views.tester.withSlots(32);
    // By its estimate it gets no early merges, and its many writers still have it measured.
    views.costs = new Costs(1e-3, 1e-3, 1e-3, 0.02, 0.03, 0.4, 1L << 30);
    views.tuning = new Tuning(Tuning.TASK_PER_FILE, 0);
    views.put("rates/a.csv", "id,rate\n" + linesOfIds(3));
    ViewLake.View view = views.view(TOTALS);

    for (int day = 3; day <= 4; day++) {
      views.tester = views.tester.withFaults(day - 2);
      for (int file = 0; file < 1100; file++) {
        views.put("t/day=" + day + "/" + file + ".csv", "id,n\n" + linesOfIds(file));
      }
      view.refresh();
      assertThat(view.stages).anyMatch(stage -> stage.contains("what was merged, store parts"));
    }
  }

  @Test
  void storedPartsAlsoPassThroughEarlyMerges() throws IOException {
    views.costs = Costs.AS_IF_LARGE;
    views.tuning = new Tuning(Tuning.TASK_PER_FILE, 0);
    views.put("rates/a.csv", "id,rate\n" + linesOfIds(3));
    ViewLake.View view = views.view(TOTALS);

    for (int day = 3; day <= 6; day++) {
      views.tester = views.tester.withSlots(32).withFaults(day - 2);
      for (int file = 0; file < 200; file++) {
        views.put("t/day=" + day + "/" + file + ".csv", "id,n\n" + linesOfIds(file));
      }
      assertThat(view.refresh().uses().getFirst().reused()).isEqualTo(day == 3 ? 0 : day - 1);
    }
  }

  private static String linesOfIds(int value) {
    return IntStream.range(0, 120)
        .mapToObj(id -> id + "," + value + "\n")
        .collect(Collectors.joining());
  }

  @Test
  void partsAreCheckedWhileTheInputsAreListed() throws IOException {
    ViewLake.View view = views.view(TOTALS);
    view.refresh();
    addDay(3);
    var listed = new CompletableFuture<Boolean>();
    views.tester =
        new JobTester(
            new ForwardingStore(views.lake.store) {
              @Override
              public List<ObjectInfo> list(String prefix) throws IOException {
                if (prefix.startsWith("t")) {
                  listed.complete(true);
                }
                return super.list(prefix);
              }

              @Override
              public InputStream read(String key, long offset, long length, String etag)
                  throws IOException {
                if (view.cached.contains(key)) {
                  var _ = listed.orTimeout(1, TimeUnit.MINUTES).join();
                }
                return super.read(key, offset, length, etag);
              }
            });

    assertThat(view.plan().uses().getFirst().reused()).isEqualTo(2);
  }

  @Test
  void theStagesSayWhatIsReused() throws IOException {
    ViewLake.View view = views.view(TOTALS);
    assertThat(notes(view.refresh()))
        .containsExactly(
            "t/ 0 of 2 parts reused, since the view is new",
            "rates/ read in full, since it is the smaller side of a join");
    addDay(3);
    views.lake.store.delete(List.of("t/day=1/a.csv"));

    assertThat(view.refresh().job().stages())
        .extracting(TaskGraph.Stage::name)
        .contains("scan t/, 1 of 2 parts reused (1 new, 0 changed, 1 gone)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT sum(n + rate) FROM t JOIN rates USING (id)                    | each row's n is needed after a join
          SELECT max(r) FROM (SELECT rank() OVER (ORDER BY n) AS r FROM t)     | a window
          SELECT sum(n) FROM (SELECT n FROM t ORDER BY n DESC LIMIT 50)        | sorted or limited
          SELECT sum(n) FROM (SELECT n FROM t UNION ALL SELECT id FROM rates)  | a UNION
          SELECT n FROM t WHERE n > 0 LIMIT 3                                  | a LIMIT
          SELECT id, n + 1 FROM t WHERE day > 1 UNION ALL SELECT 1, 1          | no filter or grouping
          """)
  void anythingElseIsComputedInFull(String sql, String reason) throws IOException {
    ViewLake.View view = views.view(sql);
    view.refresh();
    assertThat(view.refresh().changesNothing()).isTrue();
    addDay(9);

    assertThat(notes(view.refresh()).getFirst())
        .startsWith("t/ read in full, since")
        .contains(reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT to_unixtime(slot), count(*) FROM c JOIN rates USING (id) WHERE hour(slot) < rate"
            + " GROUP BY slot",
        "SELECT to_unixtime(slot), hour(slot) + rate, count(*) FROM c JOIN rates USING (id) GROUP"
            + " BY slot, hour(slot) + rate",
        "SELECT count(DISTINCT slot) FROM c JOIN rates USING (id) WHERE hour(slot) < rate"
      })
  void equalInstantsKeepTheirZonesAcrossAJoin(String sql) throws IOException {
    views.declare("clicks", "id BIGINT, seen VARCHAR");
    views.put(
        "clicks/a.csv",
        "id,seen\n" + "1,2027-01-04T23:00:00Z\n1,2027-01-05T08:00:00+09:00\n".repeat(50));
    ViewLake.View view =
        views.view(
            "WITH c AS (SELECT id, from_iso8601_timestamp(seen) AS slot FROM clicks) " + sql);
    assertThat(notes(view.refresh()).getFirst()).contains("0 of 1 parts reused");
  }

  @Test
  void aLimitOnBadRecordsIsJudgedOverAllFiles() throws IOException {
    views.files.put(
        "t",
        new Plan.Scan("t/", Schema.parse("id BIGINT, n BIGINT"), Map.of("max_bad_records", "1")));

    assertThat(notes(views.view(TOTALS).refresh()).getFirst())
        .contains("read in full", "bad records");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(n + day(current_date)) FROM t",
        "SELECT count(*) FROM t WHERE n > day(current_date)"
      })
  void aClockThatWentIntoAPartStopsItsReuse(String sql) throws IOException {
    ViewLake.View view = views.view(sql);
    view.refresh();
    views.now = views.now.plus(Duration.ofDays(1));

    assertThat(view.refresh().uses().getFirst().reused()).isZero();
  }

  @Test
  void aWindowThatEndsInsideAPartitionReadsOnlyThatOne() throws IOException {
    views.lake.create("timed", "seen TIMESTAMP, n INTEGER", "day(seen)");
    for (int day = 1; day <= 3; day++) {
      views.lake.insert(
          "timed",
          "VALUES (TIMESTAMP '1970-01-0X 03:00:00', 1), (TIMESTAMP '1970-01-0X 20:00:00', 2)"
              .replace("X", "" + day));
    }
    ViewLake.View view = views.view("SELECT sum(n) FROM timed WHERE seen >= localtimestamp");
    view.refresh();
    views.now = views.now.plus(Duration.ofHours(12));

    assertThat(notes(view.refresh()))
        .containsExactly("timed 2 of 3 parts reused (0 new, 1 changed, 0 gone)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(n * rate) FROM t JOIN rates USING (id) WHERE 100 / day < 70 +"
            + " day(current_date)",
        "WITH u AS (SELECT * FROM t WHERE n > 0 AND n < 99 AND id < 9 AND id > 0) SELECT max(n)"
            + " FROM u UNION ALL SELECT min(n) FROM u UNION ALL SELECT sum(n) FROM u"
      })
  void neitherALateWindowNorARepeatedScanStopsReuse(String sql) throws IOException {
    // A few columns of a wide table are worth reading once for all their uses.
    String unused =
        IntStream.range(0, 40)
            .mapToObj(each -> ", unused" + each + " BIGINT")
            .collect(Collectors.joining());
    views.files.put(
        "t",
        new Plan.Scan(
            "t/",
            Schema.parse("id BIGINT, n BIGINT, day INTEGER" + unused),
            Map.of("missing_columns", "null")));
    views.costs = new Costs(1, 1e-3, 1e-3, 0.02, 0.03, 0.4, 0);
    ViewLake.View view = views.view(sql);
    view.refresh();
    addDay(3);
    views.now = views.now.plus(Duration.ofDays(1));

    assertThat(view.refresh().uses().getFirst().reused()).isEqualTo(2);
  }

  @Test
  void binaryAndNestedConstantsLeavePartsReusable() throws IOException {
    ViewLake.View view =
        views.view(
            "SELECT max(CASE WHEN n > 0 THEN X'00' END), max(CASE WHEN n > 0 THEN ARRAY[DATE"
                + " '2027-01-01'] END) FROM t");
    view.refresh();
    addDay(3);

    assertThat(view.refresh().uses().getFirst().reused()).isEqualTo(2);
  }

  @Test
  void aSubqueryMayChooseThePartitionsOfATable() throws IOException {
    views.lake.createAs("stored", views.query("SELECT * FROM t"), "day");
    ViewLake.View view =
        views.view(
            "SELECT id, sum(n) FROM stored WHERE day > (SELECT max(day) - 2 FROM stored) GROUP BY"
                + " id");
    view.refresh();
    views.lake.insert("stored", "SELECT id, n, 3 FROM stored");

    assertThat(view.refresh().uses()).extracting(TableUse::reused).containsExactly(2, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {TOTALS, "SELECT id, n * rate FROM t JOIN rates USING (id) WHERE n > 0"})
  void partsAreWholeEvenIfAJoinNeededNoneOfTheirRows(String sql) throws IOException {
    views.put("rates/a.csv", "id,rate\n");
    ViewLake.View view = views.view(sql);
    view.refresh();
    views.put("rates/a.csv", "id,rate\n1,10\n");

    assertThat(view.refresh().uses().getFirst().reused()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(10 / n) FROM t JOIN rates USING (id)",
        "sum(10 / n * rate) FROM t JOIN rates USING (id)",
        "10 / n, count(*) FROM t JOIN rates USING (id) GROUP BY 1"
      })
  void aStoredFailureCountsOnceItsRowIsJoined(String sql) throws IOException {
    ViewLake.View view = views.view("SELECT " + sql);
    view.refresh();
    views.put("rates/b.csv", "id,rate\n3,30\n");

    assertThatThrownBy(() -> view.run(view.plan())).hasMessageContaining("zero");
  }

  @Test
  void aNewDayMayLackAColumnThatEarlierOnesHad() throws IOException {
    views.declare("logs", "id BIGINT, rare BIGINT");
    views.put("logs/day=1/a.jsonl", "{\"id\":1,\"rare\":5}\n");
    ViewLake.View view = views.view("SELECT count(id), sum(rare) FROM logs");
    view.refresh();
    views.put("logs/day=2/a.jsonl", "{\"id\":2}\n");

    assertThat(view.refresh().uses().getFirst().reused()).isOne();
    views.declare("logs", "id BIGINT, raer BIGINT");
    ViewLake.View misspelled = views.view("SELECT count(id), sum(raer) FROM logs");
    assertThatThrownBy(() -> misspelled.run(misspelled.plan())).hasMessageContaining("raer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedPartFailsOneJobAndIsThenComputedAgain(boolean concealed) throws IOException {
    ViewLake.View view = views.view(TOTALS);
    view.refresh();
    byte[] bytes = views.lake.store.get(view.cached.getLast()).clone();
    bytes[bytes.length / 2] ^= 1;
    views.lake.store.put(view.cached.getLast(), bytes);
    addDay(3);

    assertThatThrownBy(view::refresh)
        .satisfies(
            failure ->
                views.damage.add(
                    new MaterializedView.Damage(
                        concealed ? "hidden" : failure.getMessage(), Instant.now())));
    assertThat(notes(view.refresh()).getFirst()).contains("0 of 3", "lost or damaged");
    addDay(4);
    assertThat(view.refresh().uses().getFirst().reused()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"positions", "equality"})
  void anotherEnginesDeleteFilesChangeTheirParts(String name) throws IOException {
    SparkTables spark = new SparkTables();
    for (String key : spark.keys("spark/", "")) {
      views.lake.store.put(key, spark.store.get(key));
    }
    ViewLake.View view = views.view("SELECT part, count(*), max(note) FROM theirs GROUP BY part");
    for (String result : spark.keys("expected/" + name + "/", "")) {
      String snapshot = result.replaceAll(".*/|\\.parquet", "");
      views.files.put(
          "theirs",
          snapshot.equals("now")
              ? spark.table(name).scan()
              : spark.table(name).scanVersion(Long.parseLong(snapshot)));
      assertThat(notes(view.refresh()).getFirst()).contains("parts reused");
      assertThat(view.refresh().changesNothing()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"amount\":5}\n", "\n"})
  void aKeyThatNoFileHasFailsARefreshAsItDoesTheQuery(String first) throws IOException {
    views.declare("logs", "id BIGINT, amount BIGINT, day INTEGER");
    views.put("logs/day=1/a.jsonl", first);
    ViewLake.View view = views.view("SELECT day, sum(amount) FROM logs GROUP BY day");
    view.refresh();
    views.put("logs/day=2/a.jsonl", "{\"id\":1,\"total\":7}\n");
    if (!first.isBlank()) {
      assertThat(view.refresh().uses().getFirst().reused()).isOne();
      views.lake.store.delete(List.of("logs/day=1/a.jsonl"));
    }
    assertThatThrownBy(() -> view.run(view.plan())).hasMessageContaining("the column amount");
  }

  @Test
  void soDoesAMisspelledField() throws IOException {
    views.declare("logs", "bill ROW(amount BIGINT), day INTEGER");
    views.put("logs/day=1/a.jsonl", "{\"bill\":null}\n");
    ViewLake.View view = views.view("SELECT day, sum(bill.amount) FROM logs GROUP BY day");
    view.refresh();
    views.put("logs/day=2/a.jsonl", "{\"bill\":{\"total\":7}}\n");
    assertThatThrownBy(() -> view.run(view.plan())).hasMessageContaining("the field bill.amount");
  }

  @Test
  void aProductThatOverflowsFailsARefreshAsItDoesTheQuery() throws IOException {
    ViewLake.View view = views.view(TOTALS);
    view.refresh();
    views.put("t/day=3/a.csv", "id,n\n1,%d\n1,-%<d\n".formatted(Long.MAX_VALUE / 2));

    assertThatThrownBy(() -> views.lake.rows(views.query(TOTALS))).hasMessageContaining("BIGINT");
    assertThatThrownBy(() -> view.run(view.plan())).hasMessageContaining("BIGINT");
  }

  /** Each key's sum, or its product, passes 38 digits, and the other key's cancels it. */
  @ParameterizedTest
  @CsvSource({"38, 1", "37, 10"})
  void aPartialSumMayPassTheDigitsOfTheTotal(int digits, int factor) throws IOException {
    views.declare("wide", "id BIGINT, n DECIMAL(38,0), day INTEGER");
    views.declare("signs", "id BIGINT, sign INTEGER");
    views.put("signs/a.csv", "id,sign\n1,%d\n2,-%<d\n3,\n".formatted(factor));
    String rows = "id,n\n" + "1,%s\n2,%<s\n3,%<s\n".formatted("9".repeat(digits)).repeat(3);
    views.put("wide/day=1/a.csv", rows);
    ViewLake.View view = views.view("SELECT sum(n * sign) FROM wide JOIN signs USING (id)");
    view.refresh();
    views.put("wide/day=2/a.csv", rows + "1,7\n");

    assertThat(view.refresh().uses().getFirst().reused()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(CASE WHEN rate > 10 THEN n * rate END)",
        "sum(n * rate) FILTER (WHERE n < 100)"
      })
  void unlessAConditionLeavesItOut(String sum) throws IOException {
    views.put("t/day=3/a.csv", "id,n\n1," + Long.MAX_VALUE + "\n");
    ViewLake.View view = views.view(TOTALS.replace("sum(n * rate)", sum));
    view.refresh();
    addDay(4);

    assertThat(view.refresh().uses().getFirst().reused()).isEqualTo(3);
  }

  @Test
  void aViewRecordsTheBuildOfItsWorkerBesideThatOfItsPlanner() throws IOException {
    ViewLake.View view = views.view(TOTALS);
    view.refresh();
    String head =
        views.keys("").stream()
            .filter(key -> key.endsWith("metadata.json"))
            .findAny()
            .orElseThrow();
    assertThat(new String(views.lake.store.get(head), UTF_8))
        .contains("first run by " + EngineBuild.name());
  }

  @Test
  void jsonPartsAreStillReusedOnceADayHasGone() throws IOException {
    views.declare("logs", "id BIGINT, amount BIGINT, day INTEGER");
    views.put("logs/day=1/a.jsonl", "{\"amount\":5}\n");
    views.put("logs/day=2/a.jsonl", "{\"amount\":7}\n");
    ViewLake.View view = views.view("SELECT day, sum(amount) FROM logs GROUP BY day");
    view.refresh();
    views.lake.store.delete(List.of("logs/day=1/a.jsonl"));
    assertThat(view.refresh().uses().getFirst().reused()).isOne();
  }

  @Test
  void anotherEnginesTableThatIsMadeAgainOverTheSameNamesIsReadAgain() throws IOException {
    SparkTables spark = new SparkTables();
    for (String key : spark.keys("spark/", "")) {
      views.lake.store.put(key, spark.store.get(key));
    }
    ViewLake.View view = views.view("SELECT part, count(*) FROM theirs GROUP BY part");
    String metadata = spark.metadata("positions");
    List<Integer> reused = new ArrayList<>();
    for (int version = 0; version < 3; version++) {
      String changed =
          metadata
              .replaceAll("(table-uuid\\W+)[-\\w]+", "$1" + new UUID(-1, version / 2))
              .replaceAll("(last-updated-ms\\W+)\\d+", "$1 900000000000" + version);
      spark.store.put(SparkTables.headOf("positions"), changed.getBytes(UTF_8));
      views.files.put("theirs", spark.table("positions").scan());
      reused.add(Integer.signum(view.refresh().uses().getFirst().reused()));
    }
    assertThat(reused).containsExactly(0, 1, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderRefreshNeverReplacesANewerOne(boolean newerIsIdle) throws IOException {
    ViewLake.View view = views.view("SELECT id, count(*) FROM t WHERE n = 3 GROUP BY id");
    view.refresh();
    addDay(3);
    MaterializedView.Refresh older = view.plan();
    if (newerIsIdle) {
      views.lake.store.delete(List.of("t/day=3/a.csv"));
    } else {
      addDay(4);
    }
    view.keepsReleased = true;
    assertThat(view.refresh().changesNothing()).isEqualTo(newerIsIdle);
    // The older job would have read this before it was deleted.
    addDay(3);

    assertThat(view.run(older)).isInstanceOf(TableCommit.Conflict.class);
  }
}
