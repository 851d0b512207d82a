package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.api.OnChange.RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.testports.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Steps that the cluster can't tell from their opposites. Each is expected to fail. */
class OpenRetryBugsTest {
  private static final String ENTRY = "late-steps-that-look-sound";

  private final Workflow flow = new Workflow();

  @BeforeEach
  void startTheTotal() {
    flow.run("start", null, "total", 0);
  }

  private void totalShouldHave(Integer... days) {
    KnownBug.shows(
        ENTRY,
        "the total",
        () -> assertThat(flow.days("total")).as("the total").containsExactly(days));
  }

  @Test
  void aKeyThatWasForgottenBeforeThereWereMarksDoesNotRunAgain() {
    flow.run("day/1", null, "total", 1);
    flow.passAWeek();
    flow.dropResults(1);
    flow.rig.objects.removeIf(key -> key.startsWith(KeyMarks.PREFIX));
    flow.run("day/2", null, "total", 2);

    flow.run("day/1", null, "total", 1);

    totalShouldHave(2);
  }

  @Test
  void allowingALookupsLoopDoesNotLetALateCopyThrough() {
    flow.run("lookup", "total", "lookup");
    flow.alsoReads = "lookup";
    flow.allowLoop = true;
    flow.run("add/1", "total", "staged/1", 1);
    flow.run("add/2", "total", "staged/2", 2);
    flow.run("copy/2", "staged/2", "total");

    flow.run("copy/1", "staged/1", "total");

    totalShouldHave(0, 2);
  }

  @Test
  void aLateStepOnFilesThatHoldAnOldTotalDropsNoDay() {
    flow.run("add/2", null, "total", 0, 2);

    flow.run("add/1", null, "total", 0, 1);

    totalShouldHave(0, 2);
  }

  @Test
  void aRerunOnFilesThatHoldItsResultDoublesNoDay() {
    flow.run("add/1", null, "total", 0, 1);

    flow.with(RERUN, () -> flow.run("add/1", null, "total", 0, 1, 1));

    totalShouldHave(0, 1);
  }

  @Test
  void aReportOfATableThatHadRowsFromAnotherOutputReplacesItsPath() {
    flow.readsCut = true;
    flow.run("report/1", null, "report", 1);

    shouldRun(flow.run("report/2", null, "report", 2));
  }

  @Test
  void aReportOfAForgottenOutputReplacesItsPath() {
    flow.run("report/1", null, "report", 1);
    flow.passAWeek();
    flow.dropResults(1);

    shouldRun(flow.run("report/2", "total", "report"));
  }

  @Test
  void aRetryIsReturnedIfItsFilesOnlyHaveOtherETags() {
    flow.copies++;

    shouldRun(flow.run("start", null, "total", 0));
  }

  private static void shouldRun(String answer) {
    KnownBug.shows(
        "sound-retries-that-are-refused",
        "the answer",
        () -> assertThat(answer).as("the answer").isEqualTo(Workflow.DONE));
  }
}
