package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A reservation neither outlives its client nor ends under it. */
class ClosedTriesTest {
  private final Rig rig = new Rig(4);

  private ReserveRequest attempt(String key, String tryId) {
    return ReserveRequest.of(key, "hash", rig.now.toEpochMilli(), "daily")
        .replace(true)
        .tryId(tryId)
        .build();
  }

  private void cancel(String job) {
    rig.request(number -> new Event.Cancel(number, ANA, job));
  }

  @Test
  void aLateCopyOfARefusedRemovalOrSubmitGetsTheSameRefusal() {
    rig.published = PublishedVersion.newBuilder().setVersion(1).setOwner("ana").build();
    String holder = idOf(rig.reserve(ANA, attempt("holder", "t")));
    var removal = ReserveRequest.removal("rm", rig.now.toEpochMilli(), "daily", 1);
    Refusal ofRemoval = refusalOf(rig.reserve(ANA, removal));
    Refusal ofSubmit = refusalOf(rig.reserve(ANA, attempt("late", "t")));
    cancel(holder);
    rig.failOver();

    assertThat(refusalOf(rig.reserve(ANA, removal))).isEqualTo(ofRemoval);
    assertThat(refusalOf(rig.reserve(ANA, attempt("late", "t")))).isEqualTo(ofSubmit);
    assertThat(rig.core.state().activeJobs()).isEmpty();
    idOf(rig.reserve(ANA, attempt("late", "new try")));
  }

  @Test
  void aPlanThatWaitsForRoomKeepsItsReservation() {
    String large = rig.submit(ANA, stage(10_000));
    String waiting = idOf(rig.reserve(ANA, attempt("key", "t")));
    for (int minutes = 0; minutes < 60; minutes += 10) {
      assertThat(refusalOf(rig.plan(ANA, waiting, stage(1))).reason()).isEqualTo(Reason.OVERLOADED);
      rig.now = rig.now.plus(Duration.ofMinutes(10));
      rig.passSeconds(2);
    }
    cancel(large);

    assertThat(idOf(rig.plan(ANA, waiting, stage(1)))).isEqualTo(waiting);
  }

  @Test
  void aTryThatIsGivenUpByItsKeyHoldsNothingWhicheverRequestArrivesFirst() {
    String early = idOf(rig.reserve(ANA, attempt("key", "first")));
    rig.request(number -> new Event.Release(number, ANA, "", "key", "first"));
    rig.request(number -> new Event.Release(number, ANA, "", "key", "second"));

    assertThat(rig.status(early).state()).isEqualTo(JobState.ABANDONED);
    assertThat(refusalOf(rig.reserve(ANA, attempt("key", "second"))).reason())
        .isEqualTo(Reason.EXPIRED);
    assertThat(idOf(rig.reserve(ANA, attempt("key", "third")))).isNotEqualTo(early);
  }
}
