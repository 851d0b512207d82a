package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.Upkeep;
import dev.mayfly.tables.commit.Retention;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes of single rows race with each other and with upkeep, on tables with and without delete
 * files, while tasks are killed and split. Every snapshot must have the rows of a map that takes
 * the same changes in the order of their commits.
 */
class RandomChangesTest {
  private static final int IDS = 6000;
  private static final List<List<String>> PARTITIONINGS =
      List.of(
          List.of(),
          List.of("part"),
          List.of("truncate(id, 2000)"),
          List.of("bucket(id, 2)", "part"));

  /** All columns of the row that has an id and a value, as {@link #lineOf} shows them. */
  private static final String COLUMNS =
      """
      %1$s AS id, CAST(nullif((%2$s) %% 3, 2) AS INTEGER) AS part, %2$s AS v,
      CASE WHEN %1$s %% 5 > 0 THEN CAST(ROW(%2$s, ARRAY[%1$s, NULL]) AS ROW(a BIGINT, b ARRAY(BIGINT))) END AS nested,
      CASE WHEN %1$s %% 7 > 0 THEN 'text ' || CAST(%1$s + %2$s AS VARCHAR) END AS words\
      """;

  /**
   * A planned job, and what it does to the values by their ids if it commits. It returns its count.
   */
  private record Pending(
      TaskGraph job, @Nullable ToLongFunction<Map<Long, Long>> effect, boolean erases) {}

  private final Lake lake = new Lake();
  private final Map<Long, Map<Long, Long>> bySnapshot = new HashMap<>();
  private final List<Pending> pending = new ArrayList<>();

  private Map<Long, Long> values = new TreeMap<>();
  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("mayfly.changeSeeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySnapshotHasTheRowsOfTheOrderOfCommits(int seed) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    lake.createAs(
        "t",
        lake.query(rowsOf(0, IDS, 1, 0)),
        PARTITIONINGS.get(seed % PARTITIONINGS.size()).toArray(String[]::new));
    LongStream.rangeClosed(0, IDS).forEach(id -> values.put(id, id / 700));
    bySnapshot.put(current(), Map.copyOf(values));
    lake.mergeOnRead("t", true);
    attempt(
        new Pending(
            lake.deleting("t", "id % 1000 = 7"),
            all ->
                LongStream.range(0, IDS / 1000)
                    .map(at -> all.remove(1000 * at + 7))
                    .boxed()
                    .toList()
                    .size(),
            false));
    assertThat(lake.owned).anyMatch(key -> key.endsWith("deletes.parquet"));
    for (int step = 0; step < 40; step++) {
      lake.tester =
          (random.nextBoolean()
                  ? new JobTester(lake.store)
                  : new JobTester(lake.store).withFaults(random.nextLong()))
              .withSlots(1 + random.nextInt(8));
      lake.costs = random.nextInt(3) > 0 ? Costs.CLOUD : Costs.AS_IF_LARGE;
      lake.tuning = random.nextBoolean() ? Tuning.AUTOMATIC : new Tuning(20_000, random.nextInt(3));
      planOrAlter();
      if (pending.size() > random.nextInt(3)) {
        attempt(pending.remove(random.nextInt(pending.size())));
      }
    }
    attempt(new Pending(lake.expiring("t", new Retention(Duration.ZERO, 1)), null, true));
  }

  /** Each id gets a value that follows from it. */
  private static String rowsOf(long low, long high, long step, long added) {
    return "SELECT %s FROM UNNEST(sequence(%d, %d, %d)) AS s(n)"
        .formatted(
            COLUMNS.formatted(
                "CAST(n AS BIGINT)", "CAST(floor(n / 700) + " + added + " AS BIGINT)"),
            low,
            high,
            step);
  }

  private void planOrAlter() throws IOException {
    long low = random.nextInt(IDS);
    long high = low + random.nextInt(random.nextBoolean() ? 20 : 2500);
    long step = random.nextBoolean() ? 1 : 1L + random.nextInt(40);
    long added = 1L + random.nextInt(9);
    List<Long> ids = LongStream.iterate(low, id -> id <= high, id -> id + step).boxed().toList();
    String among =
        "id BETWEEN %d AND %d".formatted(low, high)
            + (step == 1 ? "" : " AND (id - %d) %% %d = 0".formatted(low, step));
    Table table = lake.table("t");
    switch (random.nextInt(14)) {
      case 0, 1, 2 ->
          plan(
              lake.deleting("t", among),
              all -> ids.stream().filter(id -> all.remove(id) != null).count());
      case 3, 4 ->
          plan(
              lake.plan(
                  TableWrite.update(table),
                  lake.query(
                      "SELECT \"$path\", \"$pos\", TRUE, %s FROM t_ids WHERE %s"
                          .formatted(COLUMNS.formatted("id", "(v + " + added + ")"), among))),
              all ->
                  ids.stream()
                      .filter(id -> all.computeIfPresent(id, (_, value) -> value + added) != null)
                      .count());
      case 5, 6, 7 ->
          plan(
              lake.plan(
                  TableWrite.merge(table),
                  lake.query(
                      "SELECT \"$path\", \"$pos\", t.id IS NULL OR s.id %% 4 > 0, %s FROM (%s) s LEFT JOIN t_ids t ON s.id = t.id"
                          .formatted(
                              COLUMNS.formatted("s.id", "coalesce(t.v + 1, s.v)"),
                              rowsOf(low, high, step, added)))),
              all -> {
                ids.forEach(
                    id ->
                        all.compute(
                            id,
                            (_, old) ->
                                old == null
                                    ? Long.valueOf(id / 700 + added)
                                    : id % 4 > 0 ? Long.valueOf(old + 1) : null));
                return ids.size();
              });
      case 8, 9 ->
          Upkeep.optimize(
                  table, table.scan(), random.nextBoolean() ? 1 : 1 << 20, lake.tester.catalog())
              .ifPresent(job -> pending.add(new Pending(job, null, false)));
      case 10 -> {
        var kept = new Retention(Duration.ZERO, random.nextBoolean() ? 1 : 4);
        pending.add(new Pending(lake.expiring("t", kept), null, kept.erases()));
      }
      case 11 -> rollBack();
      case 12 -> lake.mergeOnRead("t", random.nextInt(3) > 0);
      default ->
          lake.alter(
              "t",
              random.nextBoolean()
                  ? new TableChange.SetSortedBy(List.of(random.nextBoolean() ? "words" : "v DESC"))
                  : new TableChange.SetPartitioning(
                      PARTITIONINGS.get(random.nextInt(PARTITIONINGS.size()))));
    }
  }

  private void plan(TaskGraph job, ToLongFunction<Map<Long, Long>> effect) {
    pending.add(new Pending(job, effect, false));
  }

  private long current() throws IOException {
    return ((SnapshotIndex) lake.table("t").scan().index()).identity().snapshot();
  }

  private void rollBack() throws IOException {
    Map<Object, Object> parents = new HashMap<>();
    lake.described("t", "snapshots")
        .forEach(each -> parents.put(each.get("snapshot_id"), each.get("parent_id")));
    if (parents.get(current()) instanceof Long parent && parents.containsKey(parent)) {
      lake.rollBack("t", parent);
      values = new TreeMap<>(bySnapshot.get(parent));
    }
  }

  private void attempt(Pending next) throws IOException {
    Map<Long, Long> before = Map.copyOf(values);
    if (!(lake.attempt("t", next.job()) instanceof TableCommit.NewHeads heads)) {
      return;
    } else if (next.effect() != null) {
      assertThat(heads.rows()).isEqualTo(next.effect().applyAsLong(values));
    }
    bySnapshot.put(current(), Map.copyOf(values));
    List<Long> snapshots =
        lake.described("t", "snapshots").stream().map(each -> each.getLong("snapshot_id")).toList();
    // One that gave way to this commit has the rows from before it.
    snapshots.forEach(id -> bySnapshot.putIfAbsent(id, before));
    for (long snapshot : List.of(current(), snapshots.get(random.nextInt(snapshots.size())))) {
      assertHas(lake.table("t").scanVersion(snapshot), bySnapshot.get(snapshot));
    }
    assertThat(lake.owned)
        .filteredOn(key -> key.endsWith(".parquet"))
        .containsExactlyInAnyOrderElementsOf(lake.filesOfSnapshots("t"));
    if (next.erases()) {
      assertThat(lake.owned).noneMatch(key -> key.endsWith("deletes.parquet"));
    }
  }

  private void assertHas(Plan.Scan scan, Map<Long, Long> expected) throws IOException {
    List<String> lines = new ArrayList<>();
    expected.forEach((id, value) -> lines.add(lineOf(id, value)));
    Collections.sort(lines);
    assertThat(lake.rows(scan)).isEqualTo(lines);
    assertThat(scan.index().rows()).hasValue(lines.size());
  }

  private static String lineOf(long id, long value) {
    return "%d,%s,%d,%s,%s"
        .formatted(
            id,
            value % 3 == 2 ? "" : value % 3,
            value,
            id % 5 > 0 ? "\"{\"\"a\"\":%d,\"\"b\"\":[%d,null]}\"".formatted(value, id) : "",
            id % 7 > 0 ? "text " + (id + value) : "");
  }
}
