package dev.mayfly.worker.lease;

import static dev.mayfly.proto.Writing.State.DONE;
import static dev.mayfly.proto.Writing.State.WAITS;
import static dev.mayfly.proto.Writing.State.WRITES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.WriteNow;
import dev.mayfly.proto.Writing;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteTurnTest {
  private final Rig rig = Rig.working(Duration.ofMinutes(10), 1);

  private void queue(int writes) {
    for (int i = 0; i < writes; i++) {
      rig.keeper.writeQueued(1, 100, rig.now);
    }
  }

  private void end(int writes) {
    for (int i = 0; i < writes; i++) {
      rig.keeper.writeEnded(1, 100, rig.now);
    }
  }

  private void allow() {
    rig.receive(ToWorker.newBuilder().setWriteNow(WriteNow.newBuilder().setToken(1)));
  }

  private List<Writing> said() {
    return rig.sent(FromWorker::hasWriting).stream().map(FromWorker::getWriting).toList();
  }

  @Test
  void writesWaitForOneTurnWhoseSpeedLeavesTheWaitOut() {
    queue(2);
    rig.pass(Duration.ofSeconds(3));
    assertThat(rig.all(Action.Write.class)).isEmpty();
    allow();
    allow();
    queue(1);
    assertThat(rig.all(Action.Write.class)).hasSize(3);
    rig.pass(Duration.ofSeconds(1));
    end(3);
    assertThat(said()).extracting(Writing::getState).containsExactly(WAITS, DONE);
    assertThat(said().getLast().getBytes()).isEqualTo(300);
    assertThat(said().getLast().getMicros()).isEqualTo(1_000_000);
  }

  @Test
  void aLongWriterQueuesAgain() {
    queue(6);
    allow();
    end(4);
    assertThat(rig.all(Action.Write.class)).hasSize(4);
    assertThat(said()).extracting(Writing::getState).containsExactly(WAITS, DONE, WAITS);
    allow();
    assertThat(rig.all(Action.Write.class)).hasSize(6);
  }

  @Test
  void eachNewConnectionHearsWhereTheTurnStands() {
    queue(1);
    redial();
    allow();
    redial();
    assertThat(said()).extracting(Writing::getState).containsExactly(WAITS, WAITS, WRITES);
  }

  private void redial() {
    int dials = rig.all(Action.Dial.class).size();
    rig.keeper.closed(rig.connection, "reset", rig.now);
    if (rig.all(Action.Dial.class).size() == dials) {
      rig.await(Action.Dial.class);
    }
    rig.welcome();
  }

  @Test
  void aHandOffWaitsForNobody() {
    queue(5);
    rig.await(Action.Write.class);
    assertThat(rig.all(Action.Save.class).getLast().last()).isTrue();
    end(4);
    assertThat(rig.all(Action.Write.class)).hasSize(5);
    assertThat(said()).extracting(Writing::getState).containsExactly(WAITS, WRITES, DONE, WRITES);
  }

  @Test
  void theHandOffAllowsForWhatIsStillToBeSent() {
    Rig light = Rig.working(Duration.ofMinutes(10), 1);
    light.keeper.writeQueued(1, 0, light.now);
    light.await(Action.Write.class);

    queue(1);
    allow();
    rig.pass(Duration.ofSeconds(1));
    end(1);
    queue(20);
    rig.await(Action.Write.class);
    assertThat(light.now.minus(rig.now)).isCloseTo(Duration.ofSeconds(40), Duration.ofMillis(10));
  }

  @Test
  void theHandOffAllowsForWhatOpenSegmentsHold() {
    Rig light = Rig.working(Duration.ofMinutes(10), 1);
    light.keeper.writeQueued(1, 0, light.now);
    light.await(Action.Write.class);

    rig.keeper.writesBuffered(1, 80_000_000);
    rig.keeper.writeQueued(1, 0, rig.now);
    rig.await(Action.Write.class);

    assertThat(light.now.minus(rig.now)).isCloseTo(Duration.ofSeconds(4), Duration.ofMillis(10));
  }

  @Test
  void aLifeThatEndsAfterALongWaitForATurnIsStoragesFault() {
    queue(1);
    rig.await(Action.End.class);
    assertThat(rig.failure().getCause()).isEqualTo(Failure.Cause.STORAGE);
  }

  @Test
  void aWriteThatHadItsTurnAndOutlastsTheLifeIsNot() {
    queue(1);
    allow();
    rig.await(Action.End.class);
    assertThat(rig.failure().getCause()).isEqualTo(Failure.Cause.OUT_OF_TIME);
  }
}
