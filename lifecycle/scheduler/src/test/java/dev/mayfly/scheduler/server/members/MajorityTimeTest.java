package dev.mayfly.scheduler.server.members;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mayfly.testports.KnownBug;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MajorityTimeTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

  private Instant machine = START;
  private long nanos;

  /** Times are in seconds from the true one. The first clock is the leader's. */
  @ParameterizedTest(name = "{4}")
  @CsvSource({
    "1, 0, 540, 0, a lone clock was fast at a query and is right again",
    "1, 0, 2, 2, a lone clock was set back by a moment",
    "3, 0 0 600, 540, 0, the last leader was fast",
    "3, 0 0, 540, 0, the last leader was fast and is down",
    "3, 600 0 0, -5, 0, the leader is fast",
    "3, -600 0 0, -5, 0, the leader is slow",
    "3, 0 600 0, -5, 0, a follower is fast",
    "3, -600 0, -5, -5, the leader is slow and nobody can decide",
    "3, -600, -5, -5, the leader is slow and has heard nobody",
    "5, 600 600 0 0 0, 540, 0, two of five are fast",
    "5, 600 0 0 0, 540, 0, one of five is fast and one is down"
  })
  void aCommitHasTheMajoritysTimeAndFollowsAPastThatItHasReached(
      int members, String clocks, long past, long dated, String situation) {
    try (MajorityTime time = among(members, clocks.split(" "))) {
      long pastMs = START.plusSeconds(past).toEpochMilli();

      assertThat(time.dateMs(machine.toEpochMilli(), pastMs) - START.toEpochMilli())
          .as(situation)
          .isEqualTo(dated * 1000 + (dated == past ? 1 : 0));
    }
  }

  @Test
  void theOthersOutvoteAStepAtOnceAndWhileTheyAreSilent() {
    try (MajorityTime time = among(3, "0", "0", "0")) {
      nanos += Duration.ofSeconds(30).toNanos();
      machine = START.plusSeconds(600);
      assertThat(time.nowMs()).isEqualTo(START.plusSeconds(30).toEpochMilli());

      nanos += Duration.ofMinutes(1).toNanos();
      assertThat(time.nowMs()).isEqualTo(START.plusSeconds(90).toEpochMilli());
    }
  }

  @ParameterizedTest
  @CsvSource({"600 0 0", "0 600 0", "0 600"})
  void aStoreOnAWrongMachineDatesNoCommit(String clocks) {
    try (MajorityTime time = among(3, clocks.split(" "))) {
      time.forSigning()
          .storeShowed(RFC_1123_DATE_TIME.format(START.plusSeconds(600).atOffset(ZoneOffset.UTC)));

      assertThat(time.dateMs(machine.toEpochMilli(), 0)).isEqualTo(START.toEpochMilli());
      assertThat(time.instant()).isEqualTo(START);
    }
  }

  @ParameterizedTest(name = "{4}")
  @CsvSource({
    "3, 7200 0, 0, 0, the leader is fast and a member is down",
    "3, 0 7200 7200, 0, 0, both followers are fast",
    "3, 0 0 0, 7200, 0, the store is fast",
    "1, 0, 7200, 0, the store alone outvotes nobody"
  })
  void theStoreHasOneVoteOnSignatures(
      int members, String clocks, long store, long now, String situation) {
    try (MajorityTime time = among(members, clocks.split(" "))) {
      time.forSigning()
          .storeShowed(
              RFC_1123_DATE_TIME.format(START.plusSeconds(store).atOffset(ZoneOffset.UTC)));
      time.forSigning().storeShowed("");

      assertThat(time.forSigning().instant())
          .as(situation)
          .isCloseTo(START.plusSeconds(now), within(1, SECONDS));
    }
  }

  @Test
  void aLoneSchedulerWithAWrongClockSignsByTheStores() {
    try (MajorityTime time = among(1, "7200")) {
      time.forSigning().storeShowed(RFC_1123_DATE_TIME.format(START.atOffset(ZoneOffset.UTC)));

      KnownBug.shows(
          "l77-first-clock-after-an-outage-fails-jobs",
          "2027-01-01T02:00",
          () -> assertThat(time.forSigning().instant()).isCloseTo(START, within(1, SECONDS)));
    }
  }

  @Test
  void aCommitHasTheTrueTimeAlthoughMostClocksAreFast() {
    try (MajorityTime time = among(3, "0", "600", "600")) {
      Instant dated = Instant.ofEpochMilli(time.dateMs(machine.toEpochMilli(), 0));

      KnownBug.shows(
          "commit-under-fast-clocks-is-dated-in-the-future",
          "2027-01-01T00:10",
          () -> assertThat(dated).isEqualTo(START));
    }
  }

  @Test
  void slowAnswersHaveNoVote() {
    try (MajorityTime time = among(3, "0")) {
      nanos += Duration.ofMinutes(5).toNanos();
      machine = START.plusSeconds(300);
      time.note(1, START, nanos - Duration.ofSeconds(30).toNanos());
      time.note(2, START, nanos - Duration.ofSeconds(30).toNanos());

      assertThat(time.nowMs()).isEqualTo(machine.toEpochMilli());
    }
  }

  private MajorityTime among(int members, String... errors) {
    MajorityTime time = new MajorityTime(() -> machine, () -> nanos, members);
    machine = START.plusSeconds(Long.parseLong(errors[0]));
    for (int other = 1; other < errors.length; other++) {
      time.note(other, START.plusSeconds(Long.parseLong(errors[other])), nanos);
    }
    return time;
  }
}
