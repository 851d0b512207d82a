package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class MemberClockTest {
  private static final Instant START = Instant.parse("2027-01-05T00:00:00Z");

  private Instant wall = START;
  private long nanos;
  private boolean runsJobs;
  private final MemberClock clock = new MemberClock(() -> wall, () -> nanos, () -> runsJobs);

  @Test
  void aClockThatIsSetBackIsFollowedAtOnce() {
    runsJobs = true;
    wall = START.minus(Duration.ofHours(8));
    assertThat(clock.instant()).isEqualTo(wall);
  }

  @Test
  void aStepForwardWaitsOnlyWhileJobsRun() {
    runsJobs = true;
    nanos = Duration.ofSeconds(5).toNanos();
    wall = START.plus(Duration.ofHours(8));
    assertThat(clock.instant()).isEqualTo(START.plusSeconds(5));
    runsJobs = false;
    assertThat(clock.instant()).isEqualTo(wall);
  }

  @Test
  void puttingTheMachinesClockRightChangesNothing() {
    wall = START.plus(Duration.ofMinutes(10));
    clock.alignWith(START, Duration.ZERO);
    runsJobs = true;

    wall = START;

    assertThat(clock.instant()).isEqualTo(START);
  }

  @Test
  void aSlowAnswerCountsOnlyIfItShowsThatTheClockIsWrong() {
    wall = START.plus(Duration.ofMinutes(10));
    clock.alignWith(START.minusSeconds(1), Duration.ofSeconds(2));
    clock.alignWith(START.minusSeconds(60), Duration.ofSeconds(60));

    assertThat(clock.instant()).isEqualTo(START);
  }

  @Test
  void aMemberWhoseMachineIsAheadTakesOverAtItsPredecessorsTime() {
    wall = START.plus(Duration.ofMinutes(10));
    clock.alignWith(START, Duration.ZERO);
    runsJobs = true;
    nanos = Duration.ofSeconds(5).toNanos();
    wall = wall.plusSeconds(5);
    assertThat(clock.instant()).isEqualTo(START.plusSeconds(5));

    runsJobs = false;
    clock.setOffset(Duration.ZERO);
    assertThat(clock.instant()).isEqualTo(wall);
  }
}
