package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.WantNext;
import org.junit.jupiter.api.Test;

class HintTest {
  private static final int NONE = -1;

  private final Rig rig = new Rig(2);

  /** Asks which task will follow, and returns its origin. */
  private int hintFor(ScriptedWorker worker) {
    worker.inbox.removeIf(ToWorker::hasNextTask);
    WantNext.Builder want = WantNext.newBuilder().setToken(worker.token());
    rig.handle(
        new Event.Received(worker.connection, FromWorker.newBuilder().setWantNext(want).build()));
    return worker.inbox.stream()
        .filter(ToWorker::hasNextTask)
        .mapToInt(message -> message.getNextTask().getOrigin())
        .findAny()
        .orElse(NONE);
  }

  private static int taskAfter(ScriptedWorker worker) {
    worker.finish();
    return worker.working ? worker.grant.getOrigin() : NONE;
  }

  @Test
  void eachWorkerGetsItsHintedTaskWhoeverEndsFirst() {
    rig.submit(ANA, stage(6));
    ScriptedWorker first = rig.dial();
    ScriptedWorker second = rig.dial();
    int records = rig.applied.size();
    assertThat(hintFor(first)).isEqualTo(2);
    assertThat(hintFor(first)).isEqualTo(2);
    assertThat(hintFor(second)).isEqualTo(3);
    assertThat(rig.applied).as("a hint is no lease").hasSize(records);

    assertThat(taskAfter(second)).isEqualTo(3);
    assertThat(taskAfter(second)).isEqualTo(4);
    assertThat(taskAfter(first)).isEqualTo(2);
  }

  @Test
  void aHintKeepsNoTaskFromAWorkerThatWouldIdle() {
    rig.submit(ANA, stage(3));
    ScriptedWorker first = rig.dial();
    ScriptedWorker second = rig.dial();
    assertThat(hintFor(first)).isEqualTo(2);
    assertThat(hintFor(second)).isEqualTo(NONE);
    assertThat(taskAfter(second)).isEqualTo(2);
    assertThat(taskAfter(first)).isEqualTo(NONE);
  }

  @Test
  void aHintLapses() {
    rig.submit(ANA, stage(6));
    ScriptedWorker first = rig.dial();
    ScriptedWorker second = rig.dial();
    assertThat(hintFor(first)).isEqualTo(2);
    rig.passSeconds(5);
    assertThat(taskAfter(second)).isEqualTo(2);
  }

  @Test
  void anInterruptedTaskGoesFirstAndIsNotHinted() {
    rig.submit(ANA, stage(6));
    ScriptedWorker first = rig.dial();
    ScriptedWorker second = rig.dial();
    assertThat(hintFor(first)).isEqualTo(2);
    second.commit(Commit.Kind.HANDOFF, 50);
    assertThat(taskAfter(first)).isEqualTo(1);

    ScriptedWorker third = rig.dial();
    third.commit(Commit.Kind.HANDOFF, 50);
    assertThat(hintFor(first)).isEqualTo(NONE);
  }

  @Test
  void aWorkerNearItsEndGetsNone() {
    rig.submit(ANA, stage(6));
    ScriptedWorker worker = rig.dial();
    worker.timeLeftMs = 2500;
    worker.beat();
    assertThat(hintFor(worker)).isEqualTo(NONE);
  }

  @Test
  void noTaskOfAnotherStageOrJobIsHinted() {
    rig.submit(ANA, stage(2), stage(2), stage(1, 0, 1));
    ScriptedWorker first = rig.dial();
    rig.dial();
    rig.submit(BO, stage(6));
    assertThat(hintFor(first)).isEqualTo(NONE);
  }

  @Test
  void noneIsGivenWhileAnalystsTakeTurns() {
    rig.submit(ANA, stage(60));
    ScriptedWorker first = rig.dial();
    rig.submit(BO, stage(60));
    assertThat(hintFor(first)).isEqualTo(NONE);

    rig.dial();
    assertThat(hintFor(first)).isEqualTo(1);
    assertThat(taskAfter(first)).isEqualTo(1);
  }

  @Test
  void aHintDoesNotKeepASlotFromAnotherAnalyst() {
    rig.submit(ANA, stage(60));
    ScriptedWorker first = rig.dial();
    rig.dial();
    assertThat(hintFor(first)).isEqualTo(2);
    String other = rig.submit(BO, stage(60));
    first.finish();
    assertThat(first.grant.getLease().getJob()).isEqualTo(other);
  }
}
