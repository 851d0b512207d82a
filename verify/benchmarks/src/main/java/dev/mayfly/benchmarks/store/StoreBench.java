package dev.mayfly.benchmarks.store;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Profile;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The store's bandwidth and request rate. One process leads and reports, and one on each host makes
 * the load. A phase's rate is all its requests over the time until the last has ended.
 */
@Command(name = "store", description = "The bandwidth and request rate of a fleet's store.")
public final class StoreBench implements Callable<Integer> {
  private static final Duration GATHERING = Duration.ofSeconds(60);

  /** Time for every machine to learn when a phase starts. Their clocks must agree. */
  private static final Duration NOTICE = Duration.ofSeconds(2);

  @Option(names = "--cluster", paramLabel = "DIR", required = true)
  private Path cluster;

  @Option(
      names = "--store",
      paramLabel = "URL,...",
      description = "Default: the cluster's endpoints.")
  private @Nullable String endpoints;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Make load under this name, rather than lead.")
  private @Nullable String name;

  @Option(names = "--machines", description = "How many make load. Default: ${DEFAULT-VALUE}.")
  private int machines = 1;

  @Option(names = "--clients", description = "Requests at once, in all. Default: ${DEFAULT-VALUE}.")
  private int clients = 32;

  @Option(
      names = "--time",
      description = "For which each of four phases sends requests. Default: 5s.")
  private Duration time = Duration.ofSeconds(5);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> settings = new HashMap<>(Profile.read(cluster).environment());
    if (endpoints != null) {
      settings.put(StorageSettings.PREFIX + "_ENDPOINTS", endpoints);
    }
    try (RemoteStore store = Stores.open(StorageSettings.fromEnvironment(settings))) {
      if (name == null) {
        lead(new Board(store));
      } else {
        follow(new Board(store), name);
      }
    }
    return 0;
  }

  private void lead(Board board) throws IOException, InterruptedException {
    try {
      int present = board.await("present", machines, GATHERING).size();
      int each = Math.ceilDiv(clients, present);
      Report report = new Report(false);
      report.figure("clients", each + " on each of " + present + " machines");
      for (Phase phase : Phase.values()) {
        long start = System.currentTimeMillis() + NOTICE.toMillis();
        board.post("start-" + phase.name(), "leader", start, start + time.toMillis(), each);
        Thread.sleep(NOTICE.plus(time));
        List<long[]> results = board.await("done-" + phase.name(), present, GATHERING);
        long requests = results.stream().mapToLong(result -> result[0]).sum();
        long end = results.stream().mapToLong(result -> result[1]).max().orElseThrow();
        double rate = 1000.0 * (double) requests / (double) (end - start);
        report.figure(phase + ", a second", Math.round(rate));
        report.figure(phase + ", GB a second", rate * phase.bytes / 1e9);
      }
      report.print();
    } finally {
      board.clear();
    }
  }

  private static void follow(Board board, String name) throws IOException, InterruptedException {
    List<Client> own = new ArrayList<>();
    board.post("present", name, 1);
    for (Phase phase : Phase.values()) {
      byte[] body = new byte[phase.bytes];
      new SplittableRandom().nextBytes(body);
      long[] order = board.await("start-" + phase.name(), 1, GATHERING.multipliedBy(2)).getFirst();
      while (own.size() < order[2]) {
        own.add(new Client(board.store(), Board.FOLDER + "data/" + name + "/" + own.size() + "-"));
      }
      Thread.sleep(Math.max(0, order[0] - System.currentTimeMillis()));
      List<Long> counts =
          Parallel.map(own, own.size(), client -> client.load(phase, body, order[1]));
      long requests = counts.stream().mapToLong(Long::longValue).sum();
      board.post("done-" + phase.name(), name, requests, System.currentTimeMillis());
    }
  }
}
