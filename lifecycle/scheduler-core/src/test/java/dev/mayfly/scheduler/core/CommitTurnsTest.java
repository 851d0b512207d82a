package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.JobState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A job that gets no worker must not keep a table from its other writers. */
class CommitTurnsTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @Test
  void aCommitStageGoesToAWorkerThatHasRunOne() {
    TableRig warm = new TableRig();
    warm.define(ANA, creation("t"));
    warm.insert("t", 1);
    ScriptedWorker committer = warm.rig.workers.getFirst();
    warm.rig.dial(3, 0);

    String job = warm.define(ANA, warm.write(WriteSpec.Action.COMMIT, "t"));

    assertThat(warm.workerOf(job)).isSameAs(committer);
  }

  @ParameterizedTest
  @EnumSource(names = {"INSERT", "DELETE"})
  void outrankedStatementsHoldUpNoOtherAnalyst(Right right) {
    tables.define(ANA, creation("t"));
    String large = idOf(rig.reserve(ANA, "large"));
    rig.plan(ANA, large, JobSpec.newBuilder().setPriority(1), stage(100));
    rig.dial(7, 1);
    List<String> outranked = Stream.generate(() -> write(ANA, right)).limit(3).toList();
    String other = write(ROOT, right);

    for (int second = 0; second < 4; second++) {
      work(List.of(other));
    }

    assertThat(rig.status(other).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(outranked).allMatch(job -> rig.endings(job).isEmpty());

    rig.request(number -> new Event.Cancel(number, ANA, large));
    for (int second = 0; second < 40; second++) {
      work(outranked);
    }
    assertThat(outranked).allMatch(job -> rig.status(job).state() == JobState.SUCCEEDED);
  }

  private String write(Event.Caller caller, Right right) {
    return tables.define(caller, tables.write(WriteSpec.Action.COMMIT, "t").addPrivileges(right));
  }

  /** Lets a second pass, in which every worker finishes its task. */
  private void work(List<String> statements) {
    rig.passSeconds(1);
    rig.dial(rig.invocations.size(), 1);
    for (ScriptedWorker worker : List.copyOf(rig.workers)) {
      if (worker.working && worker.connection != 0) {
        String job = worker.grant.getLease().getJob();
        if (statements.contains(job)) {
          tables.commit(job, 1, List.of());
        } else {
          worker.finish();
        }
      }
    }
  }
}
