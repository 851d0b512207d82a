package dev.mayfly.gateway.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubmitKeysTest {
  @Test
  void aJobThatSucceededHasStartedThoughTheLogLostItsSubmit() {
    assertThat(SubmitKeys.hasStarted(job(JobState.SUCCEEDED, 0))).isTrue();
  }

  @Test
  void aCancelledJobHasStartedOnlyIfItWasSubmitted() {
    assertThat(SubmitKeys.hasStarted(job(JobState.CANCELLED, 0))).isFalse();
    assertThat(SubmitKeys.hasStarted(job(JobState.CANCELLED, 1))).isTrue();
  }

  private static JobStatus job(JobState state, long since) {
    return new JobStatus(
        "j1", "n", "a", "", state, false, 0, since, 0, null, null, List.of(), null, null, null,
        null, null, false, false, false, null, null, null, null);
  }
}
