package dev.mayfly.worker.lease;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.Redirect;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Welcome;
import dev.mayfly.worker.lease.Action.Dial;
import dev.mayfly.worker.lease.Action.End;
import dev.mayfly.worker.lease.Action.Reason;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialTest {
  private static final Duration LIFE = ofMinutes(10);

  @Test
  void aMemberThatHangsDoesNotHoldUpTheOthers() {
    Rig rig = new Rig(LIFE, 1);
    rig.pass(ofMillis(1250));
    assertThat(rig.all(Dial.class)).extracting(Dial::address).containsExactly("a:1", "b:1", "c:1");

    rig.welcome();
    assertThat(rig.all(Action.Close.class)).extracting(Action.Close::connection).containsOnly(1, 2);
  }

  @Test
  void onlyTheVeryFirstDialHasALongHeadStart() {
    Rig rig = new Rig(LIFE, 1);
    rig.await(Dial.class);
    assertThat(rig.now).isEqualTo(ofSeconds(1));

    rig.welcome().keeper.closed(rig.connection, "reset", rig.now);
    rig.await(Dial.class);
    Duration redialled = rig.now;
    rig.await(Dial.class);

    assertThat(rig.now.minus(redialled)).isEqualTo(ofMillis(250));
  }

  @Test
  void followsARedirectAtOnce() {
    Rig rig = new Rig(LIFE, 1);
    rig.connection = 1;
    rig.receive(ToWorker.newBuilder().setRedirect(Redirect.newBuilder().setLeader("new:1")));
    assertThat(rig.all(Dial.class)).extracting(Dial::address).containsExactly("a:1", "new:1");
  }

  @Test
  void triesEveryMemberWithinASecondThroughALongElection() {
    for (int seed = 0; seed < 20; seed++) {
      Rig rig = Rig.working(LIFE, seed);
      Duration lastTry = Duration.ZERO;
      for (int refused = 0; rig.now.compareTo(ofSeconds(8)) < 0; refused++) {
        if (refused == rig.all(Dial.class).size()) {
          rig.await(Dial.class);
        }
        Dial dial = rig.all(Dial.class).get(refused);
        lastTry = dial.address().equals("c:1") ? rig.now : lastTry;
        assertThat(rig.now.minus(lastTry)).isLessThan(ofSeconds(1));
        rig.keeper.closed(dial.connection(), "refused", rig.now);
      }
      assertThat(rig.all(Dial.class)).hasSizeBetween(24, 70);
    }
  }

  @Test
  void leavesASilentLeaderForAnotherMemberWithItsLease() {
    Rig rig = Rig.working(LIFE, 1);
    rig.answersHeartbeats = false;
    assertThat(rig.await(Dial.class).address()).isEqualTo("b:1");
    assertThat(rig.now).isBetween(ofSeconds(1), ofSeconds(2));

    rig.welcome();
    assertThat(rig.sent(FromWorker::hasHello).getLast().getHello().getLease().getToken()).isOne();
    assertThat(rig.all(Action.Stop.class)).isEmpty();
  }

  /** Its leader, on connection 1, has left a heartbeat unanswered for a second. */
  private static Rig askingAround() {
    Rig rig = Rig.working(LIFE, 1);
    rig.receive(
        ToWorker.newBuilder()
            .setWelcome(Welcome.newBuilder().setHeartbeatMs(1000).setLeaseMs(10_000)));
    rig.answersHeartbeats = false;
    rig.await(Dial.class);
    return rig;
  }

  private static void confirmTheLeaderFor(Rig rig, Duration time) {
    Duration until = rig.now.plus(time);
    for (int answered = 1; rig.now.compareTo(until) < 0; rig.pass(ofMillis(1))) {
      if (answered < rig.all(Dial.class).size()) {
        answered++;
        redirect(rig, "a:1");
      }
    }
  }

  @Test
  void keepsItsConnectionToALeaderThatIsOnlyBusy() {
    Rig rig = askingAround();
    confirmTheLeaderFor(rig, ofMillis(1900));

    rig.connection = 1;
    rig.answersHeartbeats = true;
    rig.receive(ToWorker.newBuilder().setHeartbeatAck(HeartbeatAck.getDefaultInstance()));
    rig.pass(ofSeconds(10));

    assertThat(rig.all(Dial.class))
        .extracting(Dial::address)
        .containsExactly("a:1", "b:1", "c:1", "b:1");
    assertThat(rig.all(Action.Close.class)).extracting(Action.Close::connection).doesNotContain(1);
  }

  @Test
  void dialsTheSameLeaderAgainIfOnlyItsConnectionIsDead() {
    Rig rig = askingAround();
    confirmTheLeaderFor(rig, ofMillis(2100));

    assertThat(rig.all(Action.Close.class)).extracting(Action.Close::connection).contains(1);
    assertThat(rig.all(Dial.class).stream().skip(1)).extracting(Dial::address).contains("a:1");
  }

  @Test
  void goesAtOnceToASuccessorThatAnotherMemberNames() {
    Rig rig = askingAround();

    redirect(rig, "c:1");

    assertThat(rig.all(Dial.class).getLast().address()).isEqualTo("c:1");
    assertThat(rig.all(Action.Close.class)).extracting(Action.Close::connection).contains(1);
  }

  @Test
  void closesTheSilentConnectionOnceASuccessorWelcomesIt() {
    Rig rig = askingAround();
    rig.save(Saved.Sequel.FINISHES);

    rig.welcome();

    assertThat(rig.all(Action.Close.class)).extracting(Action.Close::connection).containsOnly(1);
    assertThat(rig.all(Action.Send.class))
        .filteredOn(send -> send.message().hasCommit())
        .extracting(Action.Send::connection)
        .containsExactly(1, 2);
  }

  @Test
  void staysWhileALongMessageKeepsArrivingAndSaysSo() {
    Rig rig = new Rig(LIFE, 1).welcome();
    rig.answersHeartbeats = false;
    for (int part = 0; part < 40; part++) {
      rig.keeper.arriving(rig.connection);
      rig.pass(ofMillis(500));
    }
    assertThat(rig.all(Dial.class)).hasSize(1);
    assertThat(rig.sent(FromWorker::hasHeartbeat).getLast().getHeartbeat().getReceiving()).isTrue();

    rig.pass(ofMillis(2500));
    assertThat(rig.all(Dial.class)).hasSizeGreaterThan(1);
    rig.welcome().await(Action.Send.class);
    assertThat(rig.sent(FromWorker::hasHeartbeat).getLast().getHeartbeat().getReceiving())
        .isFalse();
  }

  @Test
  void reportsEachWaitForAnAcknowledgementOnceEvenIfItWasInVain() {
    Rig rig = Rig.working(LIFE, 1);
    rig.answersHeartbeats = false;
    rig.await(Action.Send.class);
    rig.pass(ofMillis(30));
    rig.receive(ToWorker.newBuilder().setHeartbeatAck(HeartbeatAck.getDefaultInstance()));
    rig.await(Dial.class);
    rig.welcome().await(Action.Send.class);

    assertThat(rig.sent(FromWorker::hasHeartbeat))
        .extracting(message -> message.getHeartbeat().getRoundTripMicros())
        .containsExactly(0L, 30_000L, 0L, 1_000_000L);
  }

  @Test
  void itsOwnPauseIsNoReasonToRedial() {
    Rig rig = Rig.working(LIFE, 1);
    rig.now = ofSeconds(6);
    rig.pass(ofSeconds(1));
    assertThat(rig.all(Dial.class)).hasSize(1);
  }

  @Test
  void saysWhichAddressFailedAndHow() {
    Rig rig = new Rig(LIFE, 1);
    End end = rig.await(End.class);
    assertThat(end.reason()).isEqualTo(Reason.UNREACHABLE);
    assertThat(end.detail()).contains("a:1: no answer", "b:1: no answer", "c:1: no answer");
    assertThat(rig.now).isLessThan(ofSeconds(20));
  }

  @Test
  void worksOnForOverAMinuteWhileTheMembersAreDown() {
    Rig rig = Rig.working(LIFE, 1);
    rig.keeper.closed(rig.connection, "reset", rig.now);
    while (rig.all(Action.Stop.class).isEmpty()) {
      rig.pass(ofSeconds(1));
      rig.keeper.closed(rig.all(Dial.class).getLast().connection(), "refused", rig.now);
    }
    assertThat(rig.now).isBetween(ofSeconds(61), ofSeconds(120));
    assertThat(rig.all(End.class)).extracting(End::reason).containsExactly(Reason.UNREACHABLE);
  }

  @ParameterizedTest
  @CsvSource({"2, 15", "40, 40"})
  void whenRefusedItHoldsAResultForAsLongAsThatTookToMake(int unsaved, int waits) {
    Rig rig = Rig.working(LIFE, 1);
    rig.pass(ofSeconds(unsaved));
    rig.keeper.closed(rig.connection, "reset", rig.now);
    rig.save(Saved.Sequel.FINISHES);
    while (rig.all(End.class).isEmpty()) {
      rig.pass(ofSeconds(1));
      rig.keeper.closed(rig.all(Dial.class).getLast().connection(), "refused", rig.now);
    }
    assertThat(rig.now).isEqualTo(ofSeconds(unsaved + waits));
  }

  @ParameterizedTest
  @CsvSource({"2, 15", "40, 40", "200, 90"})
  void whenCutOffItWaitsAsLongAsItsUnsavedWorkTook(int unsaved, int waits) {
    Rig rig = Rig.working(LIFE, 1);
    rig.pass(ofSeconds(unsaved));
    rig.keeper.closed(rig.connection, "reset", rig.now);
    assertThat(rig.await(End.class).reason()).isEqualTo(Reason.UNREACHABLE);
    assertThat(rig.now).isEqualTo(ofSeconds(unsaved + waits));
  }

  private static void redirect(Rig rig, String leader) {
    rig.connection = rig.all(Dial.class).getLast().connection();
    rig.receive(ToWorker.newBuilder().setRedirect(Redirect.newBuilder().setLeader(leader)));
  }

  @Test
  void asksTheOthersOnlyNowAndThenWhileTheLeaderHasYetToAnswer() {
    Rig rig = new Rig(LIFE, 1);
    for (int answered = 1; rig.now.compareTo(ofMillis(2900)) < 0; rig.pass(ofMillis(1))) {
      if (answered < rig.all(Dial.class).size()) {
        answered++;
        redirect(rig, "a:1");
      }
    }
    assertThat(rig.all(Dial.class)).hasSize(3);
  }

  @Test
  void keepsItsPlaceWithABusyLeaderButNotForEver() {
    Rig rig = new Rig(LIFE, 1);
    for (int answered = 1; rig.now.compareTo(ofMillis(7900)) < 0; rig.pass(ofMillis(1))) {
      if (answered < rig.all(Dial.class).size()) {
        answered++;
        redirect(rig, "a:1");
      }
    }
    assertThat(rig.all(Dial.class)).hasSizeLessThan(8);
    assertThat(rig.all(Action.Close.class)).extracting(Action.Close::connection).doesNotContain(1);

    rig.pass(ofMillis(200));
    assertThat(rig.all(Action.Close.class)).extracting(Action.Close::connection).contains(1);
  }
}
