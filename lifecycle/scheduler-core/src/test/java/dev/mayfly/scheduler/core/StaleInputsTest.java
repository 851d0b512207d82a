package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.api.RowsTaken.ALL_ROWS;
import static dev.mayfly.scheduler.api.RowsTaken.CHANGED_ROWS;
import static dev.mayfly.scheduler.api.RowsTaken.NO_ROWS;
import static dev.mayfly.scheduler.api.RowsTaken.SOME_ROWS;
import static dev.mayfly.scheduler.api.RowsTaken.UNKNOWN_ROWS;
import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.RowsTaken;
import dev.mayfly.testports.KnownBug;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that read both an old and a current input, for each thing that they may take from them. */
class StaleInputsTest {
  private final Workflow flow = new Workflow();

  @BeforeEach
  void startTheTotal() {
    flow.run("start", null, "total", 0);
  }

  private void stage(int day, String path) {
    assertThat(flow.plan("stage/" + day, Map.of("total", ALL_ROWS), path)).isEqualTo(DONE);
  }

  private void copy(int day, String path) {
    assertThat(flow.plan("copy/" + day, Map.of(path, ALL_ROWS), "total")).isEqualTo(DONE);
  }

  private void refresh(String key) {
    assertThat(flow.plan(key, Map.of("total", SOME_ROWS), "lookup")).isEqualTo(DONE);
  }

  @ParameterizedTest
  @EnumSource
  void aLateStepIsRefusedUnlessItKeepsAllRowsOfTheTotal(RowsTaken ofTheTotal) {
    for (boolean inTheMiddle : new boolean[] {false, true}) {
      int day = inTheMiddle ? 3 : 1;
      stage(day, "staged/" + day);
      stage(day + 1, "staged/next");
      copy(day + 1, "staged/next");
      var reads = Map.of("staged/" + day, SOME_ROWS, "total", ofTheTotal);
      String answer = flow.plan("late/" + day, reads, inTheMiddle ? "checked" : "total");
      if (inTheMiddle) {
        flow.rig.restartFrom(flow.rig.core.snapshot());
        answer = flow.plan("copy/" + day, Map.of("checked", ALL_ROWS), "total");
      }

      assertThat(answer).contains(ofTheTotal == ALL_ROWS ? DONE : "'staged/" + day + "' was made");
    }
  }

  @Test
  void aLostLogRecallsWhatEachStepTook() {
    byte[] backup = flow.rig.core.snapshot();
    stage(1, "staged/1");
    stage(2, "staged/2");
    copy(2, "staged/2");
    flow.plan("check/1", Map.of("staged/1", SOME_ROWS, "total", NO_ROWS), "checked");
    flow.plan("merge/1", Map.of("staged/1", SOME_ROWS, "total", ALL_ROWS), "merged");
    flow.restoreLog(backup);

    assertThat(flow.plan("copy/1", Map.of("checked", ALL_ROWS), "total")).contains("lose rows");
    copy(1, "merged");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "ALL_ROWS")
  void anOvertakenSharedPathIsNoRefreshedLookup(RowsTaken ofTheTotal) {
    stage(1, "staged");
    copy(1, "staged");
    stage(2, "staged");
    flow.plan("direct", Map.of("total", ALL_ROWS), "total");

    assertThat(flow.plan("copy/2", Map.of("staged", SOME_ROWS, "total", ofTheTotal), "total"))
        .contains("would lose rows");
  }

  @Test
  void aDayThatWasCopiedIsNotCopiedAgainOverALaterOne() {
    for (int day = 1; day <= 2; day++) {
      stage(day, "staged/" + day);
      copy(day, "staged/" + day);
    }

    assertThat(flow.plan("again", Map.of("staged/1", SOME_ROWS, "total", NO_ROWS), "total"))
        .contains("would lose rows");
  }

  @ParameterizedTest
  @CsvSource({"true, NO_ROWS", "false, NO_ROWS", "true, UNKNOWN_ROWS", "false, UNKNOWN_ROWS"})
  void aLookupMayBeRefreshedBetweenTheStepsOfAnyDay(boolean shared, RowsTaken ofTheLookup) {
    flow.run("seed", null, "lookup");
    var reads = Map.of("total", UNKNOWN_ROWS, "lookup", ofTheLookup);
    for (int day = 1; day <= 7; day++) {
      String staged = shared ? "staged" : "staged/" + day;
      assertThat(flow.plan("stage/" + day, reads, staged)).as("day %d", day).isEqualTo(DONE);
      if (day == 2 || day == 3 || day == 6) {
        refresh("refresh/" + day);
      }
      copy(day, staged);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ALL_ROWS", "NO_ROWS"})
  void aVersionThatTheLogHasLostIsJudgedAtTheSeal(RowsTaken ofTheTotal) {
    stage(1, "staged/1");
    byte[] backup = flow.rig.core.snapshot();
    flow.retry = false;
    flow.run("rebuild", null, "total", 0);
    flow.retry = true;
    flow.rig.objects.removeIf(key -> key.endsWith("-" + flow.rig.manifests.getLast().job()));
    flow.restoreLog(backup);

    assertThat(flow.plan("late", Map.of("staged/1", SOME_ROWS, "total", ofTheTotal), "total"))
        .isEqualTo(ofTheTotal == ALL_ROWS ? DONE : "failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"appended", "upserted", "staged"})
  void aTableMayGetNewRowsBetweenItsUseAndItsUpdate(String how) {
    Map<String, RowsTaken> update = new HashMap<>(Map.of("total", CHANGED_ROWS));
    for (int day = 1; day <= 3; day++) {
      flow.plan("orders/" + day, Map.of("total", UNKNOWN_ROWS), "orders/" + day);
      if (how.equals("staged")) {
        stage(day, "staged/" + day);
        copy(day, "staged/" + day);
      } else {
        RowsTaken kept = how.equals("appended") ? ALL_ROWS : SOME_ROWS;
        assertThat(flow.plan("new/" + day, Map.of("total", kept), "total")).isEqualTo(DONE);
      }
      update.put("orders/" + day, UNKNOWN_ROWS);

      assertThat(flow.plan("update/" + day, update, "total")).isEqualTo(DONE);
    }
  }

  @Test
  void orBeFilteredThroughAStagingPathMeanwhile() {
    flow.plan("orders/1", Map.of("total", UNKNOWN_ROWS), "orders/1");
    flow.plan("stage/1", Map.of("total", SOME_ROWS), "staged/1");
    copy(1, "staged/1");
    String update =
        flow.plan("update/1", Map.of("total", CHANGED_ROWS, "orders/1", UNKNOWN_ROWS), "total");

    KnownBug.shows(
        "table-with-two-daily-updates-is-refused-every-day",
        "would lose rows",
        () -> assertThat(update).isEqualTo(DONE));
  }

  private String update(int day) {
    var reads = Map.of("total", CHANGED_ROWS, "staged/" + day, UNKNOWN_ROWS);
    return flow.plan("update/" + day, reads, "total");
  }

  @ParameterizedTest
  @EnumSource(names = {"SOME_ROWS", "UNKNOWN_ROWS"})
  void aLateUpdateDoesNotOverwriteALaterOne(RowsTaken staged) {
    for (int day = 1; day <= 2; day++) {
      flow.plan("stage/" + day, Map.of("total", staged), "staged/" + day);
    }

    assertThat(update(2)).isEqualTo(DONE);
    assertThat(update(1)).contains("would lose rows");
  }

  @Test
  void norOneThatWasMadeInPlace() {
    flow.plan("stage/1", Map.of("total", SOME_ROWS), "staged/1");
    flow.plan("direct", Map.of("total", CHANGED_ROWS), "total");
    String late = update(1);

    KnownBug.shows(
        "late-update-by-left-join-drops-a-day",
        "would lose rows",
        () -> assertThat(late).contains("would lose rows"));
  }

  @Test
  void aLateMergeIsRefusedIfTheNextStepPicksAmongItsRows() {
    stage(1, "staged/1");
    stage(2, "staged/2");
    copy(2, "staged/2");
    flow.plan("union/1", Map.of("total", ALL_ROWS, "staged/1", ALL_ROWS), "merged");

    assertThat(flow.plan("pick/1", Map.of("merged", SOME_ROWS), "total")).contains("lose rows");
  }

  @Test
  void aRivalCountsOnceItHasBeenRemoved() {
    stage(1, "staged/1");
    stage(2, "staged/2");
    flow.plan("copy/2", Map.of("staged/1", SOME_ROWS, "staged/2", SOME_ROWS), "total");
    flow.remove("staged/2");
    stage(3, "staged/3");

    assertThat(flow.plan("copy/1", Map.of("staged/1", SOME_ROWS, "staged/3", SOME_ROWS), "total"))
        .contains("picks rows among 'staged/1' and 'staged/2'");
  }

  @Test
  void eachDayMayBeStagedInTwoPartsButNoOldOneIsCopiedAgain() {
    Map<String, RowsTaken> parts = new HashMap<>();
    for (int day = 1; day <= 3; day++) {
      for (String part : List.of("staged/eu/" + day, "staged/us/" + day)) {
        flow.plan(part, Map.of("total", SOME_ROWS), part);
        parts.put(part, SOME_ROWS);
      }
      assertThat(flow.plan("copy/" + day, parts, "total")).isEqualTo(DONE);
    }

    assertThat(flow.plan("late", parts, "total")).contains("picks rows");
  }

  @Test
  void aDeltaThatOnlyConsultedAnOldTotalIsMergedLate() {
    for (int day = 1; day <= 2; day++) {
      flow.plan("delta/" + day, Map.of("total", NO_ROWS), "delta/" + day);
    }
    for (int day = 2; day >= 1; day--) {
      var reads = Map.of("total", SOME_ROWS, "delta/" + day, ALL_ROWS);
      assertThat(flow.plan("merge/" + day, reads, "total")).isEqualTo(DONE);
    }
  }

  @Test
  void whatWentIntoAConsultedLookupDoesNotMatter() {
    refresh("refresh");
    flow.plan("direct/1", Map.of("total", ALL_ROWS), "total");
    flow.plan("scores", Map.of("total", UNKNOWN_ROWS, "lookup", UNKNOWN_ROWS), "scores");

    assertThat(flow.plan("direct/2", Map.of("total", SOME_ROWS, "scores", NO_ROWS), "total"))
        .isEqualTo(DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatPicksAmongTwoCopiesOfAnOldTotalIsRefused(boolean nextDayIsStaged) {
    stage(1, "staged/1");
    stage(2, "staged/2");
    var two = Map.of("staged/1", SOME_ROWS, "staged/2", SOME_ROWS);
    assertThat(flow.plan("copy/2", two, "total")).isEqualTo(DONE);
    stage(3, "staged/3");
    var three = Map.of("staged/1", SOME_ROWS, "staged/2", SOME_ROWS, "staged/3", SOME_ROWS);

    assertThat(flow.plan("copy/1", nextDayIsStaged ? three : two, "total"))
        .contains("picks rows among 'staged/1' and 'staged/2'");
  }

  private String joinTwoStagedDaysLate(RowsTaken staged) {
    for (int day = 1; day <= 2; day++) {
      flow.plan("stage/" + day, Map.of("total", staged), "staged/" + day);
    }
    var two = Map.of("staged/1", UNKNOWN_ROWS, "staged/2", UNKNOWN_ROWS);
    assertThat(flow.plan("copy/2", two, "total")).isEqualTo(DONE);
    return flow.plan("copy/1", two, "total");
  }

  @Test
  void aCopyThatJoinsAndPicksAmongWholeCopiesIsRefused() {
    assertThat(joinTwoStagedDaysLate(ALL_ROWS)).contains("picks rows");
  }

  @Test
  void aCopyThatJoinsAndPicksAmongFilteredCopiesIsRefused() {
    String late = joinTwoStagedDaysLate(SOME_ROWS);

    KnownBug.shows(
        "copy-that-filters-a-stored-column-drops-a-day",
        "picks rows",
        () -> assertThat(late).contains("picks rows"));
  }

  @Test
  void aCopyMayPickAmongDaysThatWereStagedInTurn() {
    stage(1, "staged/1");
    flow.plan("copy/1", Map.of("staged/1", SOME_ROWS), "total");
    stage(2, "staged/2");
    flow.plan("copy/2", Map.of("staged/1", SOME_ROWS, "staged/2", SOME_ROWS), "total");
    stage(3, "staged/3");
    var three = Map.of("staged/1", SOME_ROWS, "staged/2", SOME_ROWS, "staged/3", SOME_ROWS);

    assertThat(flow.plan("copy/3", three, "total")).isEqualTo(DONE);
  }
}
