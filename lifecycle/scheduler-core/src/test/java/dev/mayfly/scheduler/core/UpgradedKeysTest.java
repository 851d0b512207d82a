package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.Vouch;
import dev.mayfly.scheduler.api.RowsTaken;
import dev.mayfly.testports.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks that 0.3.0 ran, and that are retried once it or its successor has forgotten them. */
class UpgradedKeysTest {
  private final Workflow flow = new Workflow();

  private void upgrade() {
    flow.rig.dropReceipts();
    flow.rig.restartFrom(flow.logOfAnEarlierVersion());
    flow.isEarlier = false;
  }

  private String clean(int day, int rows) {
    return flow.task("clean/" + day, "file " + rows, List.of(), "clean/" + day, List.of(rows));
  }

  private String latest(int day) {
    String from = "clean/" + day;
    return flow.task("latest/" + day, "no files", List.of(from), "latest", flow.days(from));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDayReplacesNoNewerOneUntilItIsCorrected(boolean sourceIsMadeAgain) {
    flow.isEarlier = true;
    clean(1, 1);
    latest(1);
    upgrade();
    clean(2, 2);
    latest(2);
    flow.passAWeek();
    flow.rig.failOver();

    if (sourceIsMadeAgain) {
      assertThat(clean(1, 1)).isEqualTo(DONE);
    }
    assertThat(latest(1)).contains(sourceIsMadeAgain ? "kept only ETags" : "left the history");
    assertThat(flow.days("latest")).containsExactly(2);

    assertThat(List.of(clean(1, 7), latest(1))).containsOnly(DONE);
    assertThat(flow.days("latest")).containsExactly(7);
  }

  @Test
  void theDoubtPassesThroughAMiddleStep() {
    flow.isEarlier = true;
    threeSteps(1);
    upgrade();
    threeSteps(2);
    flow.passAWeek();

    assertThat(threeSteps(1)).contains("kept only ETags");
    assertThat(flow.days("latest")).containsExactly(2);
  }

  private String threeSteps(int day) {
    List<Integer> rows = List.of(day);
    assertThat(clean(day, day)).isEqualTo(DONE);
    assertThat(flow.task("sum/" + day, "no files", List.of("clean/" + day), "sum/" + day, rows))
        .isEqualTo(DONE);
    return flow.task("latest/" + day, "no files", List.of("sum/" + day), "latest", rows);
  }

  @Test
  void afterACopyATaskMayReplaceOnlyItsOwnResult() {
    flow.isEarlier = true;
    for (int day : List.of(1, 2)) {
      flow.task("latest/" + day, "file", List.of(), "latest", List.of(day));
    }
    upgrade();
    flow.copies++;
    flow.rig.apply(
        LogRecord.newBuilder()
            .setVouch(Vouch.newBuilder().setCopiedAtMs(flow.rig.now.toEpochMilli() + 1)));

    assertThat(flow.task("latest/1", "file", List.of(), "latest", List.of(1))).contains("copied");
    assertThat(flow.task("latest/2", "more", List.of(), "latest", List.of(2, 3))).isEqualTo(DONE);
    assertThat(flow.days("latest")).containsExactly(2, 3);
  }

  @Test
  void anAppendThatStorageLostIsNotTakenForApplied() {
    flow.run("start", null, "total", 0);
    Runnable backup = flow.copyDisk();
    flow.run("day/1", "total", "total", 1);
    // That version accepted a loss without failing the jobs that it had lost.
    List<String> markers = List.copyOf(flow.rig.markers);
    backup.run();
    flow.rig.markers.clear();
    flow.rig.markers.addAll(markers);
    flow.rig.passSeconds(1);
    flow.run("day/2", "total", "total", 2);
    upgrade();

    assertThat(flow.run("day/1", "total", "total", 1)).contains("only if those rows are missing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenCopyIsRefusedThoughItsTableIsForgottenOrItHasAMiddleStep(boolean middle) {
    String last = appendTwoForgottenDays(middle);
    if (middle) {
      assertThat(List.of(stage(3), copy(3))).containsOnly(DONE);
    }

    assertThat(flow.plan("copy/1", Map.of(last + 1, RowsTaken.ALL_ROWS), "total"))
        .contains("lose rows");
  }

  @Test
  void butNotWithBoth() {
    String last = appendTwoForgottenDays(true);
    String answer = flow.plan("copy/1", Map.of(last + 1, RowsTaken.ALL_ROWS), "total");

    KnownBug.shows(
        "old-copy-step-of-0.3.0-drops-later-days",
        DONE,
        () -> assertThat(answer).contains("lose rows"));
  }

  /** Returns how the paths that the copy steps read begin. */
  private String appendTwoForgottenDays(boolean middle) {
    String last = middle ? "checked/" : "staged/";
    flow.run("start", null, "total", 0);
    for (int day : List.of(1, 2)) {
      flow.run("stage/" + day, "total", "staged/" + day, day);
      if (middle) {
        flow.run("check/" + day, "staged/" + day, last + day);
      }
      flow.run("copy/" + day, last + day, "total");
    }
    flow.passAWeek();
    upgrade();
    return last;
  }

  private String stage(int day) {
    List<Integer> days = Stream.concat(flow.days("total").stream(), Stream.of(day)).toList();
    return flow.plan("stage/" + day, Map.of("total", RowsTaken.ALL_ROWS), "staged/" + day, days);
  }

  private String copy(int day) {
    return flow.plan(
        "copy/" + day,
        Map.of("staged/" + day, RowsTaken.ALL_ROWS),
        "total",
        flow.days("staged/" + day));
  }

  @Test
  void aCopyStepWhoseKeyWasNotKeptDropsNoLaterDay() {
    flow.run("start", null, "total", 0);
    flow.run("stage/1", "total", "staged/1", 1);
    flow.run("copy/1", "staged/1", "total");
    flow.passAWeek();
    upgrade();
    assertThat(List.of(stage(2), copy(2))).containsOnly(DONE);

    assertThat(copy(1)).contains("'staged/1'", "lose rows");
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
    for (String report : List.of("report/1", "report/2")) {
      assertThat(flow.plan(report, Map.of("staged/1", RowsTaken.ALL_ROWS), "report"))
          .isEqualTo(DONE);
    }
    assertThat(List.of(stage(3), copy(3))).containsOnly(DONE);
  }
}
