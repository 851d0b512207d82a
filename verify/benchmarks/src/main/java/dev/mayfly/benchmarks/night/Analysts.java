package dev.mayfly.benchmarks.night;

import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.night.NightPlan.Arrival;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.SignedIn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A user, a token and a client for each analyst. They share connections, as behind a gateway.
 * Thread-safe.
 */
final class Analysts implements AutoCloseable {
  /** A job that succeeded, timed from the call that submits it, refusals included. */
  record Finished(Arrival arrival, JobStatus status, double seconds) {}

  private final MayflyClient shared;
  private final List<MayflyClient> clients = new ArrayList<>();
  private final AtomicInteger refusals = new AtomicInteger();

  Analysts(LocalCluster cluster, int count) throws IOException {
    shared =
        MayflyClient.connect(
            cluster.profile(),
            WaitLimits.DEFAULT,
            notice -> refusals.addAndGet(notice.contains("trying again in") ? 1 : 0));
    String secret = Objects.requireNonNull(cluster.environment().get(SignedIn.GATEWAY_VARIABLE));
    for (int i = 0; i < count; i++) {
      clients.add(shared.actingFor(cluster.addUser(name(i), false), secret));
    }
  }

  static String name(int analyst) {
    return "analyst-" + analyst;
  }

  MayflyClient client(int analyst) {
    return clients.get(analyst);
  }

  Finished run(Arrival arrival) throws IOException {
    MayflyClient client = clients.get(arrival.analyst());
    Submission submission = Run.example("LongAggregation", arrival.job().arguments("changes"));
    long start = System.nanoTime();
    JobStatus status = client.await(client.submit(submission).id());
    double seconds = (double) (System.nanoTime() - start) / 1e9;
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException(
          "job " + status.id() + " ended as " + status.state() + ": " + status.failure());
    }
    return new Finished(arrival, status, seconds);
  }

  /** How often a client was refused with a time to retry, and waited. */
  int refusals() {
    return refusals.get();
  }

  @Override
  public void close() {
    shared.close();
  }
}
