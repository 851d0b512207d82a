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
            new InputListing(reads.length == 0 ? input : "no files", false, false),
            null));
  }

  private String succeed(Effect reserved) {
    String job = idOf(rig.plan(ANA, idOf(reserved), stage(1)));
    rig.nextAttempt("host").finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    return job;
  }
}
