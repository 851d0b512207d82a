package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.RowsTaken;
import dev.mayfly.testports.KnownBug;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends of two jobs, which a workflow stops, retries and backfills. */
class RetriedAppendTest {
  private static final int DAYS = 6;

  private Workflow flow;
  private boolean oneStagingPath;
  private boolean losesLogs;

  @BeforeEach
  void startTheTotal() {
    flow = new Workflow();
    flow.run("start", null, "total", 0);
  }

  private String staged(int day) {
    return oneStagingPath ? "staged" : "staged/" + day;
  }

  private String add(int day) {
    return flow.run("add/" + day, "total", staged(day), day);
  }

  private String copy(int day) {
    return flow.run("copy/" + day, staged(day), "total");
  }

  private void append(int day) {
    assertThat(add(day)).isEqualTo(DONE);
    assertThat(copy(day)).isEqualTo(DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDayThatStoppedHalfwayIsAppliedByItsRetry(boolean shared) {
    oneStagingPath = shared;
    add(1);
    append(2);

    append(1);
    append(1);
    append(2);

    assertThat(flow.days("total")).containsExactly(0, 2, 1);
  }

  @Test
  void aCopyOfAnOutdatedTotalIsRefusedEvenAfterItsFirstJobIsForgotten() {
    add(1);
    append(2);
    flow.passAWeek();

    assertThat(copy(1)).contains("made from version 1 of 'total'", "would lose rows");
    append(1);
    assertThat(flow.days("total")).containsExactly(0, 2, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyStepOfAForgottenAppendIsRefused(boolean retry) {
    flow.retry = retry;
    append(1);
    append(2);
    flow.passAWeek();
    flow.rig.failOver();

    for (int day = 1; day <= 2; day++) {
      assertThat(add(day)).contains("already appended");
      assertThat(copy(day)).contains("already appended");
    }
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
  }

  @Test
  void theJobThatStartedATotalDoesNotDropWhatWasAddedToIt() {
    append(1);

    assertThat(flow.run("start", null, "total", 0)).isEqualTo(DONE);
    assertThat(flow.run("start", null, "total", 0, 0)).contains("would drop their rows");
    assertThat(flow.days("total")).containsExactly(0, 1);
  }

  @Test
  void appendsRunAgainOnceTheirTotalWasRemovedAndAreRefusedOnceItWasReplaced() {
    append(1);
    flow.run("direct", "total", "total", 2);
    flow.remove("total");
    flow.run("start", null, "total", 0);

    append(1);
    assertThat(flow.run("direct", "total", "total", 2)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 2);

    flow.run("rebuild", null, "total", 0, 1);
    assertThat(add(1)).contains("is not known to be made from that");
    assertThat(flow.run("direct", "total", "total", 2))
        .contains("is not known to be made from that");
  }

  @ParameterizedTest
  @CsvSource({"in place, 1", "in place, 3", "staged, 1", "staged, 3", "shared, 1", "shared, 3"})
  void everyDayOfARebuiltTotalStillAnswersItsRetry(String how, int firstDay) {
    oneStagingPath = how.equals("shared");
    IntConsumer append =
        how.equals("in place")
            ? day -> assertThat(flow.run("direct/" + day, "total", "total", day)).isEqualTo(DONE)
            : this::append;
    IntStream.rangeClosed(firstDay, 3).forEach(append);
    flow.remove("total");
    if (oneStagingPath) {
      flow.remove("staged");
    }
    flow.run("start", null, "total", 0);

    for (int round = 0; round < 2; round++) {
      IntStream.rangeClosed(1, 3).forEach(append);
    }
    assertThat(flow.days("total")).containsExactly(0, 1, 2, 3);
  }

  @Test
  void twoTotalsMayShareAStagingPath() {
    flow.run("start other", null, "other", 0);
    oneStagingPath = true;
    for (int day = 1; day <= 3; day++) {
      append(day);
      assertThat(flow.run("add other/" + day, "other", "staged", -day)).isEqualTo(DONE);
      assertThat(flow.run("copy other/" + day, "staged", "other")).isEqualTo(DONE);
    }
    assertThat(flow.days("total")).containsExactly(0, 1, 2, 3);
    assertThat(flow.days("other")).containsExactly(0, -1, -2, -3);
  }

  @Test
  void aDailyJobMayReadATableThatWasOnceMadeFromItsOutput() {
    flow.run("baseline/1", "total", "baseline");
    for (int day = 1; day <= 9; day++) {
      assertThat(flow.run("daily/" + day, "baseline", "total", day)).isEqualTo(DONE);
      if (day == 4) {
        flow.run("baseline/2", "total", "baseline");
      } else if (day == 7) {
        flow.remove("total");
      }
    }
    assertThat(flow.days("total")).containsExactly(0, 4, 9);
  }

  @Test
  void aTableThatIsRefreshedEachWeekFromADailyOutputStopsNeither() {
    for (int day = 1; day <= 9; day++) {
      assertThat(flow.run("daily/" + day, "total", "daily", day)).isEqualTo(DONE);
      if (day % 3 == 0) {
        assertThat(flow.run("weekly/" + day, "daily", "total")).isEqualTo(DONE);
      }
    }
  }

  @Test
  void aLateCopyIsRefusedThoughARebuiltTotalFeedsAnotherAppend() {
    flow.run("start counts", null, "counts", 0);
    add(1);
    flow.run("rebuild", null, "total", 0, 100);
    append(2);
    flow.run("count", "total", "staged counts");
    flow.alsoReads = "staged counts";
    assertThat(flow.run("append counts", "counts", "counts", 1)).isEqualTo(DONE);
    flow.alsoReads = null;

    assertThat(copy(1)).contains("would lose rows");
  }

  @Test
  void aCopyThatTookAnotherDaysRowsDoesNotAnswerForItsOwn() {
    oneStagingPath = true;
    append(1);
    add(2);
    assertThat(add(3)).contains("would lose rows");
    flow.remove("staged");
    add(3);
    copy(2);

    assertThat(copy(3)).contains("would lose rows");
    assertThat(add(2)).isEqualTo(DONE);
    assertThat(copy(2)).contains("staged again");
    assertThat(flow.run("copy/2 again", "staged", "total")).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 3, 2);
  }

  @Test
  void aCopyFromASharedPathSucceedsOnlyIfItsOwnDayArrives() {
    oneStagingPath = true;
    add(1);
    add(2);
    boolean succeeded = copy(1).equals(DONE);

    KnownBug.shows(
        "copy-key-is-spent-on-another-days-rows",
        "day 1 is missing",
        () ->
            assertThat(!succeeded || flow.days("total").contains(1))
                .as("day 1 is missing")
                .isTrue());
  }

  @Test
  void rowsThatGoRoundThroughFilesAreAppendedOnce() {
    // Each try reads files that were made from the total, as by get and put.
    for (int tries = 0; tries < 2; tries++) {
      Integer[] files =
          Stream.concat(flow.days("total").stream(), Stream.of(1)).toArray(Integer[]::new);
      flow.run("day/1", null, "total", files);
    }

    KnownBug.shows(
        "k9-k10-loops-that-cannot-be-told-apart",
        "duplicate",
        () -> assertThat(flow.days("total")).doesNotHaveDuplicates());
  }

  @Test
  void aLoopThatIsNoAppendTakesLateData() {
    flow.run("view", "total", "view");
    flow.run("correct", "view", "total", 9);
    flow.run("view", "total", "view");

    KnownBug.shows(
        "k9-k10-loops-that-cannot-be-told-apart",
        "late data",
        () -> assertThat(flow.days("view")).as("late data").contains(9));
  }

  @Test
  void aFreshLookupDoesNotHideStaleStagedRowsAndAnOldOneStopsNothing() {
    flow.run("lookup/0", "total", "lookup");
    add(1);
    for (int day = 2; day <= 3; day++) {
      add(day);
      flow.alsoReads = "lookup";
      assertThat(copy(day)).isEqualTo(DONE);
      flow.alsoReads = null;
    }
    flow.run("lookup/3", "total", "lookup");

    flow.alsoReads = "lookup";
    assertThat(copy(1)).contains("would lose rows");
  }

  @Test
  void aFreshLookupInAMiddleStepDoesNotHideStaleStagedRows() {
    add(1);
    append(2);
    flow.run("lookup/2", "total", "lookup");
    flow.alsoReads = "lookup";
    flow.run("clean/1", "staged/1", "clean/1");
    flow.alsoReads = null;
    assertThat(flow.run("copy/1", "clean/1", "total")).contains("would lose rows");

    add(1);
    flow.alsoReads = "lookup";
    flow.run("clean/1", "staged/1", "clean/1");
    flow.alsoReads = null;
    assertThat(flow.run("copy/1", "clean/1", "total")).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 2, 1);
  }

  @Test
  void aFirstStepMayReadTheTotalAndAnOldLookup() {
    flow.run("lookup/0", "total", "lookup");
    append(1);
    flow.alsoReads = "lookup";
    flow.ofTheOther = RowsTaken.NO_ROWS;
    add(2);
    flow.alsoReads = null;

    assertThat(copy(2)).isEqualTo(DONE);
  }

  /** These are the levels of {@code total LEFT JOIN lookup}. DailyUpdatesTest adds a filter. */
  @Test
  void orJoinTheTwo() {
    flow.run("lookup/0", "total", "lookup");
    append(1);
    flow.plan(
        "add/2", Map.of("total", RowsTaken.ALL_ROWS, "lookup", RowsTaken.UNKNOWN_ROWS), staged(2));

    assertThat(flow.plan("copy/2", Map.of(staged(2), RowsTaken.ALL_ROWS), "total")).isEqualTo(DONE);
  }

  private void startThroughTheStagingPath() {
    oneStagingPath = true;
    flow = new Workflow();
    flow.run("add/1", null, "staged", 1);
    copy(1);
  }

  @Test
  void anAppendThatBeganAtItsStagingPathTakesMendedInput() {
    startThroughTheStagingPath();
    append(2);
    flow.run("add/3", "total", "staged", -999);

    append(3);
    assertThat(flow.days("total")).containsExactly(1, 2, 3);
  }

  @Test
  void anAppendThatBeganAtItsStagingPathDoesNotAnswerForAnotherDaysRows() {
    startThroughTheStagingPath();
    add(2);
    String overwriting = add(3);
    copy(2);

    assertThat(add(2)).isEqualTo(DONE);
    assertThat(copy(2)).contains("staged again");
    KnownBug.shows(
        "append-that-starts-through-staging-loses-its-guards",
        "would lose rows",
        () -> assertThat(overwriting).contains("would lose rows"));
  }

  @Test
  void anAppendThatBeganAtItsStagingPathGuardsWaitingRowsFromItsThirdDay() {
    startThroughTheStagingPath();
    append(2);
    add(3);

    assertThat(add(4)).contains("would lose rows");
    append(3);
    append(4);
    assertThat(flow.days("total")).containsExactly(1, 2, 3, 4);
  }

  @Test
  void aLateCopyIsRefusedThoughTheFirstTotalWasMadeFromTheLookup() {
    flow = new Workflow();
    flow.run("seed", null, "lookup");
    flow.run("add/0", null, staged(0), 0);
    for (int day : new int[] {0, 2}) {
      flow.alsoReads = "lookup";
      assertThat(copy(day)).isEqualTo(DONE);
      flow.alsoReads = null;
      flow.run("lookup/" + day, "total", "lookup");
      if (day == 0) {
        add(1);
        add(2);
      }
    }

    flow.alsoReads = "lookup";
    assertThat(copy(1)).contains("would lose rows");
  }

  @Test
  void anAppendIsRecalledThoughAnEarlierVersionAcceptedTheLossOfItsLog() {
    flow.rig.objects.removeIf(key -> key.startsWith(ReceiptKey.PREFIX));
    byte[] backup = flow.logOfAnEarlierVersion();
    List<String> markers = List.copyOf(flow.rig.markers);
    flow.rig.restartFrom(backup);
    flow.run("direct", "total", "total", 1);

    // That version makes the markers agree, and reads no receipt.
    flow.rig.markers.retainAll(markers);
    flow.rig.restartFrom(backup);

    assertThat(flow.run("direct", "total", "total", 1)).contains("accept-loss");
    flow.acceptLoss();
    assertThat(flow.run("direct", "total", "total", 1)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1);
  }

  @Test
  void whatAnEarlierVersionStagedFromAForgottenJobIsCopiedOnlyOntoThatVersion() {
    for (boolean overtaken : new boolean[] {true, false}) {
      flow = new Workflow();
      flow.run("start", null, "total", 0);
      flow.passAWeek();
      add(1);
      flow.rig.objects.removeIf(key -> key.startsWith(ReceiptKey.PREFIX));
      flow.rig.restartFrom(flow.logOfAnEarlierVersion());
      add(2);
      if (overtaken) {
        copy(2);
        assertThat(copy(1)).contains("an earlier version of 'total'", "would lose rows");
        add(1);
      }
      assertThat(copy(1)).isEqualTo(DONE);
      assertThat(flow.days("total")).endsWith(1).hasSize(overtaken ? 3 : 2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stagedRowsThatHaveGoneNoFurtherTakeMendedInput(boolean shared) {
    oneStagingPath = shared;
    append(1);
    flow.run("add/2", "total", staged(2), -999);

    append(2);
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
  }

  @Test
  void aRemovedDayDoesNotPublishOverALaterOne() {
    flow.run("latest/1", null, "latest", 1);
    flow.remove("latest");
    flow.run("latest/2", null, "latest", 2);

    flow.run("latest/1", null, "latest", 1);
    assertThat(flow.days("latest")).containsExactly(2);
  }

  @Test
  void aReportOfTheTotalStillTakesLateData() {
    append(1);
    flow.run("report", "total", "report");
    append(2);

    assertThat(flow.run("report", "total", "report")).isEqualTo(DONE);
    assertThat(flow.days("report")).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void inAnyOrderEachDayIsInTheTotalOnceOrACommandFailed(boolean shared, boolean losses) {
    losesLogs = losses;
    oneStagingPath = shared;
    for (int seed = 0; seed < 100; seed++) {
      startTheTotal();
      // Until an append has gone round once, nothing shows that a path only stages rows.
      append(-1);
      runAtRandom(new Random(seed), "seed " + seed);
    }
  }

  @Test
  void thatHoldsTooIfTheFirstDayWentThroughTheStagingPath() {
    oneStagingPath = true;
    for (int seed = 0; seed < 100; seed++) {
      flow = new Workflow();
      flow.run("add/0", null, "staged", 0);
      copy(0);
      append(-1);
      runAtRandom(new Random(seed), "seed " + seed);
    }
  }

  private void runAtRandom(Random random, String seed) {
    Set<Integer> added = new HashSet<>();
    Set<Integer> confirmed = new HashSet<>();
    byte[] backup = flow.rig.core.snapshot();
    for (int step = 0; step < 40; step++) {
      int day = 1 + random.nextInt(DAYS);
      flow.nextJobFails = random.nextInt(5) == 0;
      switch (random.nextInt(losesLogs ? 23 : 20)) {
        case 0 -> flow.passAWeek();
        case 1 -> flow.rig.failOver();
        case 20 -> backup = flow.rig.core.snapshot();
        case 21 -> flow.prune("total");
        case 22 -> flow.restoreLog(backup);
        case 2, 3 -> {
          if (flow.run("direct/" + day, "total", "total", 100 + day).equals(DONE)) {
            confirmed.add(100 + day);
          }
        }
        default -> {
          if (!added.contains(day) || random.nextBoolean()) {
            var _ = add(day).equals(DONE) ? added.add(day) : added.remove(day);
          } else if (copy(day).equals(DONE)) {
            confirmed.add(day);
          }
        }
      }
      assertThat(flow.days("total")).as(seed).doesNotHaveDuplicates();
      assertThat(confirmed).as(seed).isSubsetOf(flow.days("total"));
    }
    flow.nextJobFails = false;
    for (int round = 0; round < 2; round++) {
      for (int day = 1; day <= DAYS; day++) {
        if (add(day).equals(DONE) || added.contains(day)) {
          copy(day);
        }
      }
    }
    assertThat(flow.days("total"))
        .as(seed)
        .doesNotHaveDuplicates()
        .containsAll(IntStream.rangeClosed(-1, DAYS).boxed().toList());
  }
}
