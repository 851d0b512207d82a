package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.PutScope;
import dev.mayfly.proto.PutStep;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.api.Refusal.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log gives puts their turns, and tells clients when it has doubted the bucket. */
class PutOrderTest {
  private final Rig rig = new Rig(4);

  @ParameterizedTest
  @CsvSource({"t/a,t/a", "t/a,t", "t,t/a/b", "t/a,t/a/b", "'',t/a", "t/a,''"})
  void overlappingPutsTakeTurns(String one, String other) {
    String first = begin(one);
    String second = begin(other);
    assertThat(statusOf(hold(first)).followed()).isTrue();
    assertThat(refusalOf(hold(second)).reason()).isEqualTo(Reason.OVERLOADED);

    end(first, true);
    assertThat(statusOf(hold(second)).overtook()).isEmpty();
  }

  @Test
  void putsOfOtherNamesHoldTogether() {
    String first = begin("t/a", "t/c");
    String second = begin("t/a.csv", "t/b", "t-eu");
    assertThat(statusOf(hold(second)).followed()).isFalse();
    assertThat(statusOf(hold(first)).followed()).isFalse();
  }

  @Test
  void aPutThatIsStillSendingNeverFollowsALaterOne() {
    String slow = begin("t");
    String later = begin("t/a");
    statusOf(hold(later));
    end(later, true);
    assertThat(refusalOf(hold(slow)).reason()).isEqualTo(Reason.EXPIRED);
  }

  @Test
  void onlyASilentHolderIsOvertakenAndARestartForgetsNeither() {
    String first = begin("t/a");
    String second = begin("t");
    for (int seconds = 0; seconds < 10; seconds += 2) {
      statusOf(hold(first));
      rig.passSeconds(2);
      assertThat(refusalOf(hold(second)).retryAfterSeconds()).isPositive();
    }
    rig.restartFrom(rig.core.snapshot());
    rig.passSeconds(4);
    statusOf(hold(second));
    rig.restartFrom(rig.core.snapshot());

    assertThat(statusOf(hold(second)).overtook()).containsExactly(first);
    assertThat(refusalOf(hold(first)).reason()).isEqualTo(Reason.EXPIRED);
  }

  @Test
  void anOutputWaitsUntilNoFileCanAppearAtItsPath() {
    String killed = begin("bill/day=1/x", "other/y");
    rig.reserve(ANA, "bill/day=2");
    assertThat(statusOf(hold(killed)).outputs()).containsExactly("bill/day=2");
    assertThat(refusalOf(rig.reserve(ANA, "bill/day=1")).retryAfterSeconds()).isPositive();

    rig.passSeconds(31);
    String failed = begin("other");
    statusOf(hold(failed));
    end(failed, false);
    assertThat(refusalOf(rig.reserve(ANA, "bill/day=1")).reason()).isEqualTo(Reason.CONFLICT);

    String finished = begin("other");
    statusOf(hold(finished));
    end(finished, true);
    assertThat(rig.reserve(ANA, "bill/day=1")).isInstanceOf(Effect.Answer.class);
  }

  @Test
  void killedPutsMakeRoomOnlyOnceTheyAreOld() {
    for (int i = 0; i < 1_000; i++) {
      begin("t/" + i);
    }
    PutStep.Builder another = PutStep.newBuilder().setBegin(PutScope.newBuilder().addNames("u"));
    assertThat(refusalOf(step(another)).reason()).isEqualTo(Reason.OVERLOADED);
    rig.now = rig.now.plus(Duration.ofMinutes(36));
    assertThat(step(another)).isInstanceOf(Effect.PutAnswer.class);
  }

  @Test
  void putsThatWereKilledWhileSendingLeaveRoomForTheirRepeatAndForOthers() {
    String live = begin(manyNames("t/live"));
    String repeat = "";
    for (int tries = 0; tries < 6; tries++) {
      repeat = begin(manyNames("t/killed"));
    }
    String other = begin(manyNames("t/other"));

    Stream.of(other, repeat, live).forEach(token -> statusOf(hold(token)));
  }

  @Test
  void holdersThatWereKilledLeaveRoomForTheirRepeatAndAreStillFenced() {
    List<String> killed = new ArrayList<>();
    for (int tries = 0; tries < 6; tries++) {
      killed.add(begin(manyNames("t/killed")));
      statusOf(hold(killed.getLast()));
      rig.passSeconds(6);
    }
    String repeat = begin(manyNames("t/killed"));
    rig.restartFrom(rig.core.snapshot());

    assertThat(statusOf(hold(repeat)).overtook()).isEqualTo(killed);
    assertThat(rig.reserve(ANA, "t/beside")).isInstanceOf(Effect.Answer.class);
    end(repeat, true);
    assertThat(rig.reserve(ANA, "t/killed/summary")).isInstanceOf(Effect.Answer.class);
  }

  @Test
  void aHolderGivesUpItsRoomOnlyOnceItIsSilentAndStillKeepsOutputsAway() {
    Stream.of("a", "b", "c").forEach(folder -> begin(manyNames(folder)));
    String[] names = manyNames("t");
    String holder = begin(names);
    statusOf(hold(holder));
    PutStep.Builder repeat =
        PutStep.newBuilder().setBegin(PutScope.newBuilder().addAllNames(List.of(names)));
    assertThat(refusalOf(step(repeat)).reason()).isEqualTo(Reason.OVERLOADED);

    rig.passSeconds(6);
    end(statusOf(step(repeat)).token(), false);
    assertThat(refusalOf(hold(holder)).reason()).isEqualTo(Reason.EXPIRED);
    assertThat(refusalOf(rig.reserve(ANA, names[7])).message()).contains("has not finished");
  }

  @Test
  void killedPutsOfOtherNamesGiveWayAfterAMinuteAndLiveOnesStay() {
    String live = begin(manyNames("t/live"));
    String holder = begin(manyNames("t/holder"));
    statusOf(hold(holder));
    String sender = begin(manyNames("t/sender"));
    begin(manyNames("t/another"));
    for (int reports = 0; reports < 5; reports++) {
      rig.passSeconds(15);
      statusOf(step(PutStep.newBuilder().setToken(live).setSending(true)));
    }

    Stream.of("u/1", "u/2", "u/3").forEach(folder -> begin(manyNames(folder)));

    statusOf(hold(live));
    assertThat(refusalOf(hold(sender)).reason()).isEqualTo(Reason.EXPIRED);
    assertThat(statusOf(hold(begin("t/holder"))).overtook()).containsExactly(holder);
  }

  /** Nearly as many as one put may have. */
  private static String[] manyNames(String folder) {
    return IntStream.range(0, 4_000)
        .mapToObj(n -> folder + "/" + n + "x".repeat(950))
        .toArray(String[]::new);
  }

  @Test
  void aStampOutlastsALeaderButNotADoubt() {
    String stamp = rig.core.state().stamp();
    rig.failOver();
    assertThat(look()).isInstanceOf(Effect.Vouched.class);
    assertThat(rig.core.state().stamp()).isEqualTo(stamp);

    List<String> markers = List.copyOf(rig.markers);
    rig.markers.clear();
    assertThat(refusalOf(look()).reason()).isEqualTo(Reason.STALE);
    rig.markers.addAll(markers);
    rig.restartFrom(rig.core.snapshot());
    assertThat(look()).isInstanceOf(Effect.Vouched.class);
    assertThat(rig.core.state().stamp()).isNotEqualTo(stamp);
  }

  private Effect look() {
    return rig.request(number -> new Event.Vouch(number, Event.Vouch.Kind.LOOK));
  }

  private String begin(String... names) {
    PutScope scope = PutScope.newBuilder().addAllNames(List.of(names)).build();
    return statusOf(step(PutStep.newBuilder().setBegin(scope))).token();
  }

  private Effect hold(String token) {
    return step(PutStep.newBuilder().setToken(token).setHold(true));
  }

  private void end(String token, boolean finished) {
    statusOf(step(PutStep.newBuilder().setToken(token).setEnd(finished)));
  }

  private Effect step(PutStep.Builder step) {
    return rig.request(number -> new Event.Put(number, step.setAnalyst("ana").build()));
  }

  private static PutStatus statusOf(Effect answer) {
    assertThat(answer).isInstanceOf(Effect.PutAnswer.class);
    return ((Effect.PutAnswer) answer).status();
  }
}
