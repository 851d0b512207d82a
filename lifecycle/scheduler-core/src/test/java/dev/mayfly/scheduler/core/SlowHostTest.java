package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.ToWorker;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A host that computes slowly, while its links keep its scans at the usual pace. */
class SlowHostTest {
  private static final int WORKERS = 20;

  private final Rig rig = new Rig(WORKERS);
  private List<ScriptedWorker> sound = List.of();
  private List<ScriptedWorker> slow = List.of();

  /** Tasks of 30 s. */
  private static StageSpec.Builder scan(int tasks) {
    return stage(0)
        .addAllTasks(Collections.nCopies(tasks, TaskSpec.newBuilder().setEnd(300).build()));
  }

  /** Ten hosts have two workers each, and the last needs thrice the time on a core. */
  private void dial() {
    List<ScriptedWorker> all =
        IntStream.range(0, WORKERS).mapToObj(each -> rig.dial("host" + each / 2)).toList();
    sound = all.subList(0, WORKERS - 2);
    slow = all.subList(WORKERS - 2, WORKERS);
    all.forEach(each -> each.positionsPerBeat = 10);
    sound.forEach(each -> each.cores = 0.3);
    slow.forEach(each -> each.cores = 0.9);
  }

  @Test
  void aNarrowStageSharesQuickHostsRatherThanUseASlowOne() {
    rig.submit(ANA, scan(WORKERS), stage(14, 0));
    dial();
    rig.passSeconds(12);

    rig.workers.forEach(ScriptedWorker::finish);

    assertThat(sound).filteredOn(each -> each.working).hasSize(14);
  }

  @Test
  void soDoesItIfThatHostKeepsItsWorkersWaitingForACore() {
    rig.submit(ANA, scan(WORKERS), stage(14, 0));
    dial();
    slow.forEach(each -> each.cores = 0.3);
    for (int second = 0; second < 12; second++) {
      slow.forEach(each -> each.starvedMs += 600);
      rig.passSeconds(1);
    }

    rig.workers.forEach(ScriptedWorker::finish);

    assertThat(sound).filteredOn(each -> each.working).hasSize(14);
  }

  @Test
  void aShortStageThatNeededItRunsItsTasksAgainOnTheWorkersThatFinish() {
    rig.submit(ANA, scan(WORKERS), stage(WORKERS, 0));
    dial();
    rig.passSeconds(12);
    rig.workers.forEach(ScriptedWorker::finish);

    sound.forEach(ScriptedWorker::finish);
    rig.pass(Duration.ofMillis(900));

    assertThat(sound).filteredOn(each -> each.working && each.grant.getBackup()).hasSize(2);
  }

  @Test
  void itsIdleWorkersAreLetGoFirstAlthoughTheyFinishedLast() {
    rig.submit(ANA, scan(WORKERS));
    dial();
    rig.passSeconds(12);

    sound.stream().skip(1).forEach(ScriptedWorker::finish);
    slow.forEach(ScriptedWorker::finish);
    rig.pass(Duration.ofMillis(500));

    assertThat(rig.workers)
        .filteredOn(each -> each.got(ToWorker.MessageCase.DISMISS))
        .isEqualTo(slow);
  }

  @Test
  void itsTasksAreCutToEndBeforeTheOthers() {
    rig.submit(ANA, scan(WORKERS).setMinSplit(1));
    dial();
    sound.getFirst().positionsPerBeat = 11;

    rig.passSeconds(27);

    assertThat(rig.workers).filteredOn(ScriptedWorker::askedToCut).isEqualTo(slow);
  }

  @Test
  void itGetsNoneOfAStagesLastTasks() {
    rig.submit(ANA, scan(WORKERS).addTasks(TaskSpec.newBuilder().setEnd(10)));
    dial();
    rig.passSeconds(27);

    slow.getFirst().finish();
    sound.getFirst().finish();

    assertThat(slow.getFirst().working).isFalse();
    assertThat(sound.getFirst().working).isTrue();
  }

  @Test
  void unevenTasksDoNotMakeTheOnlyHostSlow() {
    rig.submit(ANA, scan(WORKERS).setMinSplit(1));
    List<ScriptedWorker> all = rig.dial(WORKERS, 10);
    all.forEach(each -> each.cores = all.indexOf(each) < 11 ? 0.2 : 0.8);
    all.getFirst().positionsPerBeat = 11;

    rig.passSeconds(27);

    assertThat(all).noneMatch(ScriptedWorker::askedToCut);
  }
}
