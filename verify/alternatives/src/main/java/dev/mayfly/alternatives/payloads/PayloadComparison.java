package dev.mayfly.alternatives.payloads;

import dev.mayfly.benchmarks.harness.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a storm for each way and each size of fleet, and prints a Markdown row for each. */
@Command(name = "PayloadComparison", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class PayloadComparison implements Callable<Integer> {
  private static final double WORKER_MBIT = 625;
  private static final double SLOW_MBIT = 2.5;
  private static final int START_SPREAD_MS = 2000;

  /** Past a lease, so that slow downloaders can lose theirs. */
  private static final double SHORTEST_SECONDS = 15;

  @Option(names = "--ways", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Way> ways = List.of(Way.values());

  @Option(names = "--workers", split = ",", description = "The sizes of fleet to try.")
  private List<Integer> fleets = List.of(100, 300, 1000, 3000);

  @Option(names = "--link-mbit", description = "The speed of a server's link.")
  private double linkMbit = 10_000;

  @Option(names = "--storage-links", description = "How many such links storage has.")
  private int storageLinks = 8;

  @Option(names = "--slow-percent", description = "Workers that read at 2.5 Mbit/s, not 625.")
  private double slowPercent = 2;

  @Option(names = "--seconds", description = "When to give up on a storm.")
  private double limitSeconds = 60;

  @Option(names = "--seed")
  private long seed = 1;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PayloadComparison())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.out.println(
        """
        | Way | Workers | Running p50, s | p99, s | Never ran | Slow ones done | Grants a task \
        | Redials | Bytes sent / needed | Heartbeat p99, ms | Scheduler's buffers, MiB |
        |---|---|---|---|---|---|---|---|---|---|---|\
        """);
    for (Way way : ways) {
      for (int workers : fleets) {
        try (Trial trial = new Trial(way, workers, seed)) {
          run(trial);
          System.out.println(row(trial));
        }
      }
    }
    return 0;
  }

  private void run(Trial trial) throws IOException, InterruptedException {
    Pipe storageLink = new Pipe(linkMbit * storageLinks);
    int storagePort = trial.listen(line -> serveFromStorage(trial, line, storageLink));
    BlockingQueue<Long> invocations = new LinkedBlockingQueue<>();
    Hub hub = new Hub(trial, new Pipe(linkMbit), invocations::add);
    int hubPort = trial.listen(hub::serve);
    hub.start();
    Random random = new Random(seed);
    while (trial.seconds() < (waiting(trial) > 0 ? limitSeconds : SHORTEST_SECONDS)) {
      Long invocation = invocations.poll(100, TimeUnit.MILLISECONDS);
      if (invocation != null) {
        boolean slow = random.nextDouble(100) < slowPercent;
        var network =
            new Downloader.Network(
                hubPort, storagePort, new Pipe(slow ? SLOW_MBIT : WORKER_MBIT), slow);
        Duration coldStart = Duration.ofMillis(random.nextInt(START_SPREAD_MS));
        trial.start(
            () -> {
              Thread.sleep(coldStart);
              new Downloader(trial, network, invocation).run();
            });
      }
    }
    if (trial.corruptChunks.get() > 0) {
      throw new IOException("a worker was given the wrong bytes");
    }
  }

  private static void serveFromStorage(Trial trial, Line line, Pipe link)
      throws IOException, InterruptedException {
    int task = line.read().task();
    for (int chunk = 0; chunk < trial.chunksOf(task); chunk++) {
      link.pass(Frame.CHUNK_BYTES);
      line.write(Frame.chunk(task, chunk));
      trial.chunksSent.incrementAndGet();
    }
  }

  /** The tasks without a payload, but for those on slow downloaders. */
  private static int waiting(Trial trial) {
    long slowOnly =
        trial.onSlowWorkers.keySet().stream().filter(t -> !trial.running.containsKey(t)).count();
    return trial.tasks() - trial.running.size() - (int) slowOnly;
  }

  private static String row(Trial trial) {
    int waiting = waiting(trial);
    List<Double> times = new ArrayList<>(trial.running.values());
    times.addAll(Collections.nCopies(waiting, Double.POSITIVE_INFINITY));
    return String.format(
        Locale.ROOT,
        "| %s | %d | %.1f | %.1f | %d | %d of %d | %.3f | %d | %.2f | %.0f | %d |",
        trial.way.name().toLowerCase(Locale.ROOT),
        trial.tasks(),
        Report.percentile(times, 0.5),
        Report.percentile(times, 0.99),
        waiting,
        Collections.frequency(trial.onSlowWorkers.values(), true),
        trial.onSlowWorkers.size(),
        (double) trial.grants.get() / trial.tasks(),
        trial.redials.get(),
        (double) trial.chunksSent.get()
            / IntStream.range(0, trial.tasks()).map(trial::chunksOf).sum(),
        Report.percentile(trial.roundTripsMs, 0.99),
        trial.mostQueuedBytes() >> 20);
  }
}
