package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An old day that has left the history does not replace a later one at their shared path. */
class KeptDaysTest {
  private final Rig rig = new Rig(4);

  @Test
  void anUnchangedOldDayIsRefusedAndTheNewestRunsAgain() {
    String first = succeed(reserve("day 1", "latest", "a"));
    succeed(reserve("day 2", "latest", "b"));
    passAWeek();

    assertThat(refusalOf(reserve("day 1", "latest", "a")).message())
        .contains(first, "left the history", "version 2");
    succeed(reserve("day 2", "latest", "b"));
  }

  @Test
  void lateDataRunsAnOldDayAgainAndTheNextMayFollowIt() {
    succeed(reserve("day 1", "latest", "a"));
    succeed(reserve("day 2", "latest", "b"));
    passAWeek();

    succeed(reserve("day 1", "latest", "a and late data"));
    succeed(reserve("day 2", "latest", "b"));
  }

  @Test
  void aSourceThatWasMadeAgainIsNoReasonToGoBack() {
    succeed(reserve("clean 1", "clean/1", "a"));
    succeed(reserve("day 1", "latest", "version 1", "clean/1"));
    succeed(reserve("day 2", "latest", "b"));
    passAWeek();

    succeed(reserve("clean 1", "clean/1", "a"));
    assertThat(refusalOf(reserve("day 1", "latest", "version 2", "clean/1")).message())
        .contains("left the history");
  }

  @Test
  void aSourceWithOtherRowsIsFollowedPastARunByHandButNotPastALaterTask() {
    Workflow flow = new Workflow();
    for (int rate = 1; rate <= 3; rate++) {
      assertThat(report(flow, rate)).isEqualTo(Workflow.DONE);
      assertThat(flow.days("report")).containsExactly(rate);
      flow.retry = false;
      flow.task("by hand " + rate, "file", List.of(), "report", List.of(99));
      flow.retry = true;
    }
    flow.task("next day", "file", List.of(), "report", List.of(7));

    assertThat(report(flow, 3)).isEqualTo(Workflow.DONE);
    assertThat(report(flow, 4)).contains("made again", "same rows");
    assertThat(flow.days("report")).containsExactly(7);
  }

  /** Its source has the same code and files each time, and fetches the rate by itself. */
  private static String report(Workflow flow, int rate) {
    flow.task("fetch", "file", List.of(), "tmp", List.of(rate));
    String answer = flow.task("report", "no files", List.of("tmp"), "report", List.of(rate));
    flow.remove("tmp");
    return answer;
  }

  @Test
  void aJobThatRunsAfterACopyKeepsItsOwnListing() {
    Workflow flow = new Workflow();
    for (int night = 0; night < 2; night++, flow.copies++) {
      flow.task("today/" + night, "file", List.of(), "today", List.of(night));
      flow.task("report", "archive", List.of("today"), "report", List.of(night));
    }
    assertThat(flow.rig.core.key("ana", "report").listing()).isEqualTo("archive1");
  }

  private void passAWeek() {
    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    rig.restartFrom(rig.core.snapshot());
    assertThat(rig.core.jobs()).isEmpty();
  }

  private Effect reserve(String key, String output, String input, String... reads) {
    long versions = rig.manifests.stream().filter(each -> each.path().equals(output)).count();
    rig.published = PublishedVersion.newBuilder().setVersion(versions).setOwner("ana").build();
    return rig.reserve(
        ANA,
        new ReserveRequest(
            key,
            key,
            rig.now.toEpochMilli(),
            output,
            true,
            null,
            "try" + rig.nextNumber(),
            true,
            input,
            false,
            0,
            List.of(reads),
            null,
            null,
            new InputListing(reads.length == 0 ? input : "no files", null, false, false)));
  }

  private String succeed(Effect reserved) {
    String job = idOf(rig.plan(ANA, idOf(reserved), stage(1)));
    rig.nextAttempt("host").finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    return job;
  }
}
