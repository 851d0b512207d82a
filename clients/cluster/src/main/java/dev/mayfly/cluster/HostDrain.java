package dev.mayfly.cluster;

import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.Drain;
import java.io.IOException;
import java.time.Duration;

/** Has the leader move the tasks off a host, so that stopping it loses no work. */
public record HostDrain(SchedulerApi api, String host) {
  /** How long the host gets no task after the last request. */
  public static final int SECONDS = 30;

  /** A task that is in a long call can't save, and then goes on from its last checkpoint. */
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  /**
   * Returns whether the last task left in time. Each look asks again, in case the leader changed.
   */
  public boolean await() throws IOException {
    return Waits.until(PATIENCE, () -> api.drain(new Drain(host, SECONDS)) == 0);
  }

  void end() throws IOException {
    var _ = api.drain(new Drain(host, 0));
  }
}
