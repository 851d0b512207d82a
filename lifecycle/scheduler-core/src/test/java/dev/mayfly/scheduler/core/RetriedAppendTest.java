package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.api.OnChange.KEEP;
import static dev.mayfly.scheduler.api.OnChange.RERUN;
import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.Loop;
import dev.mayfly.scheduler.core.leader.retries.Loops;
import dev.mayfly.testports.KnownBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Appends of two jobs, which a workflow stops, retries and backfills. */
class RetriedAppendTest {
  private final Workflow flow = new Workflow();

  @BeforeEach
  void startTheTotal() {
    flow.run("start", null, "total", 0);
  }

  private String add(int day) {
    return flow.run("add/" + day, "total", "staged/" + day, day);
  }

  private String copy(int day) {
    return flow.run("copy/" + day, "staged/" + day, "total");
  }

  private void append(int day) {
    assertThat(add(day)).isEqualTo(DONE);
    assertThat(copy(day)).isEqualTo(DONE);
  }

  @Test
  void daysInOrderRunAndAreRetriedWithNoOptionWhateverTheLogHasLost() {
    byte[] backup = flow.rig.core.snapshot();
    List<Runnable> events =
        List.of(
            flow.rig::failOver,
            () -> flow.prune("total"),
            flow::passAWeek,
            () -> flow.restoreLog(backup),
            () -> {});
    for (int today = 1; today <= events.size(); today++) {
      for (int day = 1; day <= today; day++) {
        assertThat(flow.run("part/" + day, null, "part/" + day, day)).isEqualTo(DONE);
        append(day);
        assertThat(flow.run("direct/" + day, "total", "total", -day)).isEqualTo(DONE);
        assertThat(flow.run("log/" + day, "log", "log", day)).isEqualTo(DONE);
      }
      events.get(today - 1).run();
    }

    assertThat(flow.days("total")).containsExactly(0, 1, -1, 2, -2, 3, -3, 4, -4, 5, -5);
    assertThat(flow.days("log")).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void anOvertakenDayArrivesOnceItIsStagedAgain() {
    add(1);
    append(2);
    flow.passAWeek();

    assertThat(copy(1)).contains("made from version 1 of 'total'", "--allow-loop", "INSERT INTO");
    assertThat(add(1)).contains("it read version 1 of 'total'", "--on-change rerun");
    assertThat(flow.with(RERUN, () -> add(1))).isEqualTo(DONE);
    append(1);
    append(1);
    append(2);
    assertThat(flow.days("total")).containsExactly(0, 2, 1);
  }

  @Test
  void anotherUsersRetryDoesNotAppendAgain() {
    byte[] backup = flow.rig.core.snapshot();
    flow.run("direct", "total", "total", 1);
    flow.caller = new Event.Caller("boss", true);

    for (Runnable event : List.<Runnable>of(() -> {}, () -> flow.restoreLog(backup))) {
      event.run();
      for (boolean retry : List.of(false, true)) {
        flow.retry = retry;
        assertThat(flow.run("direct", "total", "total", 1)).contains("only ana can repeat");
      }
    }

    assertThat(flow.run("direct", "total", "own", 2)).isEqualTo(DONE);
    assertThat(flow.run("next", "total", "total", 2)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
  }

  @Test
  void aCorrectionOfAnAppendIsNeitherIgnoredNorAppliedBesideIt() {
    flow.run("direct", "total", "total", 1);

    assertThat(flow.run("direct", "total", "total", 1, 2))
        .contains("input files have changed")
        .doesNotContain("rerun");
    assertThat(flow.with(RERUN, () -> flow.run("direct", "total", "total", 1, 2)))
        .contains("made from its own result");
    assertThat(flow.with(RERUN, () -> flow.run("start", null, "total", 0, 0)))
        .contains("another key has replaced");
    assertThat(flow.with(KEEP, () -> flow.run("direct", "total", "total", 1, 2))).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1);
  }

  @Test
  void aRetryNoticesThatItsInputWasCorrectedFromItsResult() {
    flow.run("report", "total", "report");
    flow.keyed = false;
    flow.run("correction", "report", "total", 1);
    flow.keyed = true;

    assertThat(flow.run("report", "total", "report")).contains("this try reads version 2");
    assertThat(flow.with(RERUN, () -> flow.run("report", "total", "report")))
        .contains("made from its own result");
    assertThat(flow.with(KEEP, () -> flow.run("report", "total", "report"))).isEqualTo(DONE);
  }

  @Test
  void itDoesSoIfTheCorrectionHasAKey() {
    flow.run("report", "total", "report");
    flow.run("correction", "report", "total", 1);

    KnownBug.shows(
        "l3-retry-ignores-a-corrected-input",
        "the retry",
        () -> assertThat(flow.run("report", "total", "report")).as("the retry").isNotEqualTo(DONE));
  }

  @Test
  void aDeclaredLookupMayBeOldButALateCopyIsStillRefused() {
    Workflow days = new Workflow();
    days.run("start", null, "total", 0);
    days.run("lookup", "total", "lookup");
    days.alsoReads = "lookup";
    days.lookups = List.of("lookup");
    days.run("add/1", "total", "staged/1", 1);
    days.run("add/2", "total", "staged/2", 2);
    days.run("copy/2", "staged/2", "total");

    assertThat(days.run("copy/1", "staged/1", "total")).contains("could lose or double rows");
    days.run("add/3", "total", "staged/3", 3);
    assertThat(days.run("copy/3", "staged/3", "total")).isEqualTo(Workflow.DONE);
    days.lookups = List.of();
    assertThat(days.run("add/4", "total", "total", 4)).contains("--lookup");
    assertThat(days.days("total")).containsExactly(0, 2, 3);
  }

  @Test
  void aCopyFromAPathThatTwoKeysHaveWrittenNeedsAllowLoop() {
    flow.run("add/1", "total", "staged", 1);
    flow.run("add/2", "total", "staged", 2);

    assertThat(flow.run("copy/1", "staged", "total")).contains("by way of 'staged'");
    flow.allowLoop = true;
    assertThat(flow.run("copy/2", "staged", "total")).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 2);
  }

  @Test
  void removingTheTotalLetsNoLateCopyThrough() {
    flow.run("add/1", "total", "staged", 1);
    flow.run("add/2", "total", "staged", 2);
    flow.remove("total");

    assertThat(flow.run("copy/1", "staged", "total")).contains("--allow-loop");
  }

  @Test
  void soDoesOneWhoseTotalBeganAtThatPath() {
    flow.run("add/1", null, "staged", 1);
    flow.run("copy/1", "staged", "sum");
    flow.run("add/2", "sum", "staged", 2);

    assertThat(flow.run("add/3", "sum", "staged", 3)).contains("--allow-loop");
    assertThat(flow.run("copy/2", "staged", "sum")).contains("--allow-loop");
  }

  @Test
  void anInputOfUnknownHistoryReplacesNothingThatItMayBeMadeFrom() {
    add(1);
    append(2);
    flow.dropResults(0.5);

    assertThat(copy(1)).contains("history of version 1 of 'staged/1' is not known");
    append(3);
    for (int day = 1; day <= 2; day++) {
      assertThat(flow.run("view/" + day, "staged/1", "newer path")).isEqualTo(DONE);
    }
  }

  @Test
  void norDoesOneWhoseJobCouldNotNameAllThatItRead() {
    flow.readsCut = true;
    assertThat(flow.run("add/1", null, "staged/1", 0, 1)).isEqualTo(DONE);
    assertThat(flow.run("direct", null, "total", 0, 1)).contains("is not known", "--allow-loop");
    flow.readsCut = false;
    flow.rig.failOver();

    assertThat(copy(1)).contains("history of version 1 of 'staged/1' is not known");
    assertThat(flow.days("total")).containsExactly(0);
  }

  @Test
  void anAppendThatWasNoRetryIsReturnedToOne() {
    flow.retry = false;
    flow.run("direct", "total", "total", 1);
    flow.retry = true;

    assertThat(flow.run("direct", "total", "total", 1)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1);
  }

  @Test
  void aNightlyReportOutlastsTheStartOfItsTotalsHistory() {
    for (int day = 1; day <= 20; day++) {
      append(day);
      assertThat(flow.run("report/" + day, "total", "report")).isEqualTo(DONE);
      flow.dropResults(0.3);
    }
  }

  @Test
  void loopsAreListedWithWhatTheRuleSaysOfThem() {
    append(1);
    flow.run("direct", "total", "total", 2);
    flow.run("report", "total", "report");
    Loop.Listing sound = Loops.list(flow.rig.core.state().lineage());
    flow.retry = false;
    flow.run("late", "staged/1", "total");

    assertThat(sound.loops())
        .containsExactly(
            new Loop("total", flow.rig.manifests.get(2).job(), List.of("staged/1"), null));
    assertThat(Loops.list(flow.rig.core.state().lineage()).loops().getFirst().problem())
        .contains("version 1 of 'total'");
  }

  @Test
  void anAppendIsRecalledThoughAnEarlierVersionAcceptedTheLossOfItsLog() {
    byte[] backup = flow.rig.core.snapshot();
    List<String> markers = List.copyOf(flow.rig.markers);
    flow.run("direct", "total", "total", 1);

    // That version makes the markers agree, and reads no receipt.
    flow.rig.markers.retainAll(markers);
    flow.rig.restartFrom(backup);
    flow.changeLog(log -> log.setMarkers(log.getMarkers().toBuilder().setInherited(true)));

    assertThat(flow.run("direct", "total", "total", 1)).contains("accept-loss");
    flow.acceptLoss();
    assertThat(flow.run("direct", "total", "total", 1)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1);
  }
}
