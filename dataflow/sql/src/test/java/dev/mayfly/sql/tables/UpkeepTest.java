package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.Upkeep;
import dev.mayfly.tables.commit.Retention;
import dev.mayfly.tables.metadata.DeclaredUpkeep;
import dev.mayfly.tables.scan.SnapshotIndex;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction, expiry and long histories. */
class UpkeepTest {
  private final Lake lake = new Lake();

  private Optional<TaskGraph> compacting() throws IOException {
    Table table = lake.table("t");
    return Upkeep.optimize(table, table.scan(), 1 << 20, lake.tester.catalog());
  }

  private void expire(Duration age, int last) throws IOException {
    lake.commit("t", lake.expiring("t", new Retention(age, last)));
  }

  private List<String> rows() throws IOException {
    return lake.rows("SELECT id FROM t");
  }

  private void createWithSixFiles() throws IOException {
    lake.create("t", "id INTEGER, part INTEGER", "part");
    lake.insert("t", "VALUES (1, 1), (2, 1), (3, 2), (4, 3)");
    lake.insert("t", "VALUES (5, 1), (6, 2), (7, 3)");
  }

  private void ageByAMonth() throws IOException {
    String aged =
        Pattern.compile("(?<=-ms\":)\\d{13}")
            .matcher(lake.text(lake.head("t").key()))
            .replaceAll(
                time ->
                    Long.toString(Long.parseLong(time.group()) - Duration.ofDays(30).toMillis()));
    lake.store("t", aged.getBytes(StandardCharsets.ISO_8859_1));
  }

  private Optional<TaskGraph> due() throws IOException {
    return Upkeep.due(lake.table("t"), Instant.now(), lake.tester.catalog());
  }

  private void declare(String retention) throws IOException {
    lake.alter("t", new TableChange.SetProperty(DeclaredUpkeep.RETENTION, retention));
  }

  @Test
  void aDeclaredRetentionKeepsWhatWasCurrentWithinItHoweverOld() throws IOException {
    createWithSixFiles();
    declare("7d");
    ageByAMonth();
    lake.commit("t", lake.deleting("t", "id > 0"));

    lake.commit("t", due().orElseThrow());

    Table table = lake.table("t");
    assertThat(table.versionAt(Instant.now().minus(Duration.ofDays(6)))).isPresent();
    assertThat(lake.owned).filteredOn(key -> key.endsWith(".parquet")).hasSize(6);
    assertThat(due()).isEmpty();
  }

  @Test
  void anExpiryDoesNotCommitOnceItsRetentionHasBeenRaised() throws IOException {
    createWithSixFiles();
    ageByAMonth();
    assertThat(due()).isEmpty();
    declare("7d");
    TaskGraph planned = due().orElseThrow();
    declare("90d");

    assertThat(lake.attempt("t", planned)).isInstanceOf(TableCommit.Conflict.class);
    assertThat(due()).isEmpty();
  }

  @Test
  void theExpiryThatRenewsDeletionsKeepsAnOldSnapshotThatWasRolledBack() throws IOException {
    createWithSixFiles();
    var first =
        Pattern.compile("\"parent-snapshot-id\":(\\d+)")
            .matcher(lake.text(lake.head("t").key()))
            .results()
            .findFirst()
            .orElseThrow();
    lake.rollBack("t", Long.parseLong(first.group(1)));
    ageByAMonth();
    List<String> files = lake.owned.stream().filter(key -> key.endsWith(".parquet")).toList();

    lake.commit("t", lake.expiring("t", Retention.ALL));

    assertThat(files).hasSize(6).isSubsetOf(lake.owned);
  }

  @ParameterizedTest
  @CsvSource({"6, 2", "8, 3"})
  void anExpiryGoesByTheLeadersClockAndNotByItsWorkers(int daysLater, long intactFrom)
      throws IOException {
    createWithSixFiles();
    long nowMs = System.currentTimeMillis() + Duration.ofDays(daysLater).toMillis();
    var base = new TableCommit.Base("t", 3, lake.head("t"), true, List.of(), nowMs);
    TaskGraph expiry = lake.expiring("t", new Retention(Duration.ofDays(7), 1));

    var heads = (TableCommit.NewHeads) lake.tester.commit(expiry, List.of(base)).result();

    assertThat(heads.tables().getFirst().survivors().fromVersion()).isEqualTo(intactFrom);
  }

  @Test
  void aCompactionLeavesAloneThePartitionsThatAWriterHasChanged() throws IOException {
    createWithSixFiles();
    TaskGraph compaction = compacting().orElseThrow();
    lake.commit("t", lake.deleting("t", "id = 1"));
    lake.insert("t", "VALUES (8, 2)");

    assertThat(lake.commit("t", compaction)).isEqualTo(4);

    assertThat(rows()).containsExactly("2", "3", "4", "5", "6", "7", "8");
    assertThat(lake.files("SELECT * FROM t")).hasSize(5);
    assertThat(lake.attempt("t", compaction)).isInstanceOf(TableCommit.Conflict.class);
    lake.commit("t", compacting().orElseThrow());
    assertThat(compacting()).isEmpty();
  }

  @Test
  void aCompactionThatHasCommittedGivesWayToEarlierWriters() throws IOException {
    createWithSixFiles();
    TaskGraph rewriting = lake.deleting("t", "id = 1");
    TaskGraph dropping = lake.deleting("t", "id = 6");
    lake.commit("t", compacting().orElseThrow());

    assertThat(lake.commit("t", rewriting)).isEqualTo(1);
    assertThat(lake.commit("t", dropping)).isEqualTo(1);

    expire(Duration.ZERO, 1);
    assertThat(rows()).containsExactly("2", "3", "4", "5", "7");
    assertThat(lake.files("SELECT * FROM t WHERE part = 3")).hasSize(1);
  }

  @Test
  void aCompactionMovesOldFilesIntoThePresentPartitioning() throws IOException {
    createWithSixFiles();
    lake.alter("t", new TableChange.SetPartitioning(List.of("truncate(id, 4)")));
    TaskGraph earlier = lake.deleting("t", "id = 2");

    lake.commit("t", compacting().orElseThrow());

    assertThat(lake.files("SELECT * FROM t")).hasSize(2);
    lake.commit("t", earlier);
    assertThat(rows()).containsExactly("1", "3", "4", "5", "6", "7");
  }

  private TableCommit.Survivors survivors(int last) throws IOException {
    var result = lake.attempt("t", lake.expiring("t", new Retention(Duration.ZERO, last)));
    return ((TableCommit.NewHeads) result).tables().getFirst().survivors();
  }

  @Test
  void anExpirySaysWhichVersionsAndWhetherAllRowsSurvive() throws IOException {
    createWithSixFiles();
    assertThat(survivors(9)).isEqualTo(new TableCommit.Survivors(2, true));
    lake.commit("t", compacting().orElseThrow());
    lake.commit("t", lake.deleting("t", "id = 1"));

    assertThat(survivors(2)).isEqualTo(new TableCommit.Survivors(5, true));
    assertThat(survivors(1)).isEqualTo(new TableCommit.Survivors(6, false));

    long snapshot = lake.described("t", "snapshots").getFirst().getLong("snapshot_id");
    lake.insert("t", "VALUES (8, 8)");
    lake.alter("t", new TableChange.RollBack(snapshot));
    assertThat(survivors(1)).isEqualTo(new TableCommit.Survivors(6, false));
  }

  @Test
  void expiredHistoryIsAConflictForAllButAnAppend() throws IOException {
    createWithSixFiles();
    TaskGraph reading = lake.deleting("t", "id = 1");
    TaskGraph blind = lake.inserting("t", "VALUES (9, 9)");
    lake.insert("t", "VALUES (8, 8)");
    expire(Duration.ofDays(1), 1);
    assertThat(lake.described("t", "snapshots")).hasSize(3);

    expire(Duration.ZERO, 1);

    assertThat(lake.attempt("t", reading)).isInstanceOf(TableCommit.Conflict.class);
    lake.commit("t", blind);
  }

  @Test
  void noBoundOrPartitionTellsOfRowsWhoseSnapshotsHaveExpired() throws IOException {
    lake.create("t", "id VARCHAR, part VARCHAR", "part");
    lake.insert("t", "VALUES ('ann', 'a'), ('secret', 'a'), ('bob', 'secret'), ('cy', 'c')");
    lake.commit("t", lake.deleting("t", "id = 'secret' OR part = 'secret'"));
    long deleted = lake.lastSnapshot("t");
    lake.insert("t", "VALUES ('di', 'd')");
    assertThat(allContents()).contains("secret");

    expire(Duration.ZERO, 2);

    assertThat(allContents()).doesNotContain("secret");
    assertThat(lake.rows(lake.table("t").scanVersion(deleted))).containsExactly("ann,a", "cy,c");
    assertThat(lake.rows("SELECT id FROM t WHERE part >= 'c'")).containsExactly("cy", "di");
  }

  private String allContents() throws IOException {
    StringBuilder all = new StringBuilder();
    for (String key : lake.owned) {
      all.append(lake.text(key));
      if (key.endsWith(".avro")) {
        var bytes = new ByteArrayInputStream(lake.text(key).getBytes(ISO_8859_1));
        try (var records = new DataFileStream<>(bytes, new GenericDatumReader<>())) {
          records.forEach(all::append);
        }
      }
    }
    return all.toString();
  }

  @Test
  void aLongHistoryLeavesTheHeadShortAndIsStillThere() throws IOException {
    createWithSixFiles();
    long second = lake.lastSnapshot("t");
    TaskGraph apart = lake.deleting("t", "id = 1");
    TaskGraph meeting = lake.deleting("t", "id = 9");
    lake.insert("t", "VALUES (9, 9)");
    TaskGraph append = lake.inserting("t", "VALUES (8, 8)");
    for (int commits = 0; commits < 230; commits++) {
      lake.commit("t", append);
    }

    assertThat(lake.head("t").size()).isLessThan(50_000);
    assertThat(lake.attempt("t", meeting)).isInstanceOf(TableCommit.Conflict.class);
    lake.commit("t", apart);
    assertThat(lake.rows(lake.table("t").scanVersion(second))).hasSize(7);
    lake.rollBack("t", second);
    lake.commit("t", append);
    assertThat(lake.described("t", "snapshots")).hasSize(235);

    expire(Duration.ZERO, 1);
    assertThat(rows()).hasSize(8);
    assertThat(lake.owned).as("seven files, three manifests and their list").hasSize(11);
  }

  /** A planned job, and what it does to the ids in a table if it commits. */
  private record Pending(TaskGraph job, Consumer<List<Integer>> effect) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void racingJobsLeaveTheRowsOfTheirOrderOfCommitsAndNoGarbage(int seed) throws IOException {
    Random random = new Random(seed + Integer.getInteger("mayfly.seed", 0));
    lake.create("t", "id INTEGER", "truncate(id, 10)");
    List<Integer> expected = new ArrayList<>();
    List<Pending> pending = new ArrayList<>();
    for (int step = 0; step < Integer.getInteger("mayfly.racingSteps", 60); step++) {
      int low = random.nextInt(30);
      int high = low + random.nextInt(4);
      switch (random.nextInt(11)) {
        case 0 -> {
          expireAllBut(_ -> random.nextInt(3) == 0, 1 + random.nextInt(12));
          assertOwnsExactlyWhatItsSnapshotsHave();
        }
        case 10 -> {
          List<Row> snapshots = lake.described("t", "snapshots");
          if (snapshots.size() > 1 && random.nextBoolean()) {
            rollBackOneCommit(snapshots);
            expected.clear();
            rows().forEach(id -> expected.add(Integer.valueOf(id)));
          }
        }
        case 1, 2, 3 -> compacting().ifPresent(job -> pending.add(new Pending(job, _ -> {})));
        case 4, 5, 6 ->
            pending.add(
                new Pending(
                    lake.deleting("t", "id BETWEEN %d AND %d".formatted(low, high)),
                    ids -> ids.removeIf(id -> id >= low && id <= high)));
        default -> {
          lake.insert("t", "VALUES (%d), (%d)".formatted(low, high));
          expected.addAll(List.of(low, high));
        }
      }
      if (pending.size() > 2) {
        Pending next = pending.remove(random.nextInt(pending.size()));
        if (lake.attempt("t", next.job()) instanceof TableCommit.NewHeads) {
          next.effect().accept(expected);
        }
        assertThat(rows()).map(Integer::valueOf).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(lake.files("SELECT * FROM t")).isSubsetOf(lake.owned);
      }
    }
    expire(Duration.ZERO, 1);
    assertOwnsExactlyWhatItsSnapshotsHave();
  }

  /** Dates these snapshots ahead and the others back, so that any of them can outlive any other. */
  private void expireAllBut(LongPredicate young, int last) throws IOException {
    long tomorrow = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    String head =
        Pattern.compile("(\"snapshot-id\":(\\d+),[^{}]*\"timestamp-ms\":)\\d+(?=,\"summary\")")
            .matcher(lake.text(lake.head("t").key()))
            .replaceAll(
                each -> each.group(1) + (young.test(Long.parseLong(each.group(2))) ? tomorrow : 0));
    lake.store("t", head.getBytes(ISO_8859_1));
    expire(Duration.ofHours(1), last);
  }

  @Test
  void aBranchThatHasLostItsRootTakesNoLiveFileWithIt() throws IOException {
    createWithSixFiles();
    long second = lake.lastSnapshot("t");
    lake.insert("t", "VALUES (8, 8)");
    lake.insert("t", "VALUES (9, 9)");
    long fourth = lake.lastSnapshot("t");
    lake.alter("t", new TableChange.RollBack(second));
    expireAllBut(id -> id == fourth, 5);
    assertThat(lake.described("t", "snapshots")).hasSize(3);

    expire(Duration.ZERO, 5);

    assertOwnsExactlyWhatItsSnapshotsHave();
  }

  private void rollBackOneCommit(List<Row> snapshots) throws IOException {
    Map<Object, Object> parents = new HashMap<>();
    snapshots.forEach(each -> parents.put(each.get("snapshot_id"), each.get("parent_id")));
    Table table = lake.table("t").withHistory();
    Object parent = parents.get(((SnapshotIndex) table.scan().index()).identity().snapshot());
    if (parents.containsKey(parent)) {
      lake.store("t", table.alter(new TableChange.RollBack((Long) parent)));
    }
  }

  private void assertOwnsExactlyWhatItsSnapshotsHave() throws IOException {
    Set<String> files = lake.filesOfSnapshots("t");

    assertThat(lake.owned)
        .filteredOn(key -> key.endsWith(".parquet"))
        .containsExactlyInAnyOrderElementsOf(files);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatCameBackAreKeptForEverySnapshotThatHasThem(boolean rollsBack) throws IOException {
    createWithSixFiles();
    TaskGraph earlier = lake.deleting("t", "id = 1");
    lake.commit("t", compacting().orElseThrow());
    long compacted = lake.lastSnapshot("t");
    lake.commit("t", earlier);
    if (rollsBack) {
      lake.alter("t", new TableChange.RollBack(compacted));
    }

    expire(Duration.ZERO, 3);

    assertOwnsExactlyWhatItsSnapshotsHave();
  }
}
