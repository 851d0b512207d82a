package dev.mayfly.scheduler.core.state.keys;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import org.junit.jupiter.api.Test;

class SettledKeysTest {
  @Test
  void aJobThatSucceededHasStartedThoughTheLogLostItsSubmit() {
    assertThat(settled(JobState.SUCCEEDED, 0).job()).isEqualTo("j1");
  }

  @Test
  void aCancelledJobHasStartedOnlyIfItWasSubmitted() {
    assertThat(settled(JobState.CANCELLED, 0).job()).isNull();
    assertThat(settled(JobState.CANCELLED, 1).job()).isEqualTo("j1");
  }

  private static CloseRequest.Result settled(JobState end, long submittedAtMs) {
    Job job =
        new Job(ReserveJob.newBuilder().setJob("j1").setAnalyst("ana").setKey("key").build(), 0);
    job.state = end;
    job.submittedAtMs = submittedAtMs;
    State state = new State(5);
    state.add(job);
    return StatementLine.settled(state, "ana", "key").orElseThrow();
  }
}
