package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;

/**
 * What the platform and storage need by themselves. The worker program is invoked directly, and
 * gets the same task from a {@link Dealer} as soon as it dials. The bare floor is lower: a {@link
 * BareFetch} in the worker's place only reads the payload.
 *
 * @param platformAheadMs what to add to this machine's clock to get the platform's. It includes one
 *     request's way there, which the floor's times leave out as well.
 */
record Floor(Arrivals arrivals, long platformAheadMs) {
  private static final String INVOKE = "/2015-03-31/functions/mayfly-worker/invocations";
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final Duration POLL = Duration.ofSeconds(1);

  /** Leaves the platform with no sandboxes. */
  static Floor measure(Testbed bed, StormJob job) throws IOException, InterruptedException {
    try (Dealer dealer = new Dealer(bed.profile().schedulers().getFirst(), bed.tls(), job, LIMIT)) {
      return measure(bed, job, task -> dealer.invocation(task).toJson().replace("\"", ""));
    }
  }

  static Floor measureBare(Testbed bed, StormJob job, HostProgram program)
      throws IOException, InterruptedException {
    program.useBareFetch();
    try {
      return measure(bed, job, job::bareFetch);
    } finally {
      program.useWorker();
    }
  }

  private static Floor measure(Testbed bed, StormJob job, IntFunction<String> payloads)
      throws IOException, InterruptedException {
    PlatformClient platform = bed.platform();
    coolDown(bed);
    AtomicReference<IOException> problem = new AtomicReference<>();
    long startMs = System.currentTimeMillis();
    for (int task = 0; task < job.tasks(); task++) {
      String payload = payloads.apply(task);
      Thread.startVirtualThread(
          () -> {
            try {
              Object answer = invoke(platform, payload);
              problem.compareAndSet(null, new IOException("a worker ended early: " + answer));
            } catch (IOException e) {
              // A call that times out once it is sent leaves its run going.
              if (!(e.getCause() instanceof HttpTimeoutException)) {
                problem.compareAndSet(null, e);
              }
            }
          });
    }
    try {
      List<InvocationView> runs = awaitRunning(platform, job.tasks(), problem);
      long firstMs = runs.stream().mapToLong(InvocationView::invokedAt).min().orElseThrow();
      return new Floor(
          Arrivals.of(runs, firstMs, job.tasks(), platform.profile().bandwidthMbit()),
          firstMs - startMs);
    } finally {
      platform.inject(Injection.all(FaultKind.KILL));
      coolDown(bed);
    }
  }

  /** Thousands of handshakes at once can outlast a connection's time, before anything is sent. */
  private static Object invoke(PlatformClient platform, String payload) throws IOException {
    Instant deadline = Instant.now().plus(LIMIT);
    while (true) {
      try {
        return platform.call("POST", INVOKE, payload, Object.class);
      } catch (IOException e) {
        if (!(e.getCause() instanceof HttpConnectTimeoutException)
            || Instant.now().isAfter(deadline)) {
          throw e;
        }
      }
    }
  }

  /** Waits until nothing runs and no sandbox is left. */
  static void coolDown(Testbed bed) throws IOException, InterruptedException {
    bed.awaitIdle();
    bed.platform().dropWarm();
    // The kernel is still taking the processes apart.
    Thread.sleep(Duration.ofSeconds(2));
  }

  private static List<InvocationView> awaitRunning(
      PlatformClient platform, int workers, AtomicReference<IOException> problem)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(LIMIT);
    while (problem.get() == null && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL);
      List<InvocationView> running =
          platform.hosts().stream()
              .flatMap(host -> host.running().stream())
              .filter(InvocationView::working)
              .toList();
      if (running.size() >= workers) {
        return running;
      }
    }
    throw new IOException(
        "the floor could not be measured: "
            + Objects.requireNonNullElse(problem.get(), "not every worker started and fetched"));
  }
}
