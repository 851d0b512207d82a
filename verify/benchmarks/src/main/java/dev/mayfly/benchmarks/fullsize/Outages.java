package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.front.FrontedBed;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.platform.admin.HostView;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Takes machines from one job's cluster as its scan advances. Closing it ends the cut. */
final class Outages implements AutoCloseable {
  static final int HOSTS = 8;

  private static final Duration CUT = Duration.ofSeconds(70);
  private static final Duration BEFORE_THE_END = Duration.ofSeconds(8);
  private static final Duration POLL = Duration.ofMillis(100);

  enum Moment {
    PEAK,
    END
  }

  enum Loss {
    LEADER(0.5),
    HOSTS(0.58),
    STORE(0.83),
    /**
     * Its machine still acknowledges packets, so the other nodes wait longer than for a dead one.
     */
    FROZEN_STORE(0.83);

    /** The share of the scan that is done when it strikes at the peak. */
    private final double atPeak;

    Loss(double atPeak) {
      this.atPeak = atPeak;
    }
  }

  private final FrontedBed fronted;
  private final @Nullable Moment moment;
  private final List<Loss> losses;
  private final Duration scan;
  private @Nullable FutureTask<String> striking;
  private volatile @Nullable Thread cut;

  /** With no moment, nothing happens. {@code scan} is its length in a calm run. */
  Outages(FrontedBed fronted, @Nullable Moment moment, Set<Loss> losses, Duration scan) {
    this.fronted = fronted;
    this.moment = moment;
    this.losses = moment == null ? List.of() : losses.stream().sorted().toList();
    this.scan = scan;
  }

  /** Starts to watch a job, and returns its id. */
  String follow(String job) {
    striking = new FutureTask<>(() -> strike(job));
    Thread.ofPlatform().daemon().start(striking);
    return job;
  }

  /** Throws unless every loss came while the scan ran. */
  void requireStruck() throws IOException, InterruptedException {
    try {
      if (striking != null) {
        striking.get();
      }
    } catch (ExecutionException e) {
      throw Parallel.rethrown(e);
    }
  }

  private String strike(String job) throws IOException, InterruptedException {
    LocalCluster cluster = fronted.bed.local();
    String leader = cluster.leader();
    for (Loss loss : losses) {
      // Once the leader is dead, asking how far the scan is would hold up the other losses.
      if (moment == Moment.PEAK) {
        await(job, loss.atPeak);
      } else if (loss == losses.getFirst()) {
        await(job, 1 - (double) BEFORE_THE_END.toMillis() / (double) scan.toMillis());
      }
      switch (loss) {
        case LEADER -> cluster.kill(leader);
        case HOSTS -> cutOffBusiestHost(cluster);
        case STORE -> cluster.kill("storage-2");
        case FROZEN_STORE -> fronted.freezeStore("storage-2");
      }
      Report.progress("Lost: %s", loss);
    }
    return job;
  }

  private void await(String job, double share) throws IOException, InterruptedException {
    while (true) {
      JobStatus status = fronted.bed.client().api().status(job);
      double done =
          status.stages().stream()
              .filter(stage -> stage.name().matches("scan pool-(clicks|wide).*"))
              .mapToDouble(JobStatus.Stage::done)
              .sum();
      if (done >= 1 || status.state().ended()) {
        throw new IOException("the scan ended before all the losses came; give it more work");
      } else if (done >= share) {
        return;
      }
      Thread.sleep(POLL);
    }
  }

  /** A host's agent relays all its workers' traffic, so freezing it cuts them off silently. */
  private void cutOffBusiestHost(LocalCluster cluster) throws IOException {
    List<HostView> hosts = fronted.bed.platform().hosts();
    String name =
        Collections.max(hosts, Comparator.comparingInt(host -> host.running().size())).name();
    cluster.pause(name);
    cut = Thread.ofPlatform().daemon().start(() -> healLater(cluster, name));
  }

  private static void healLater(LocalCluster cluster, String host) {
    try {
      try {
        Thread.sleep(CUT);
      } catch (InterruptedException jobEnded) {
        // The host must be awake to be stopped.
      }
      cluster.resume(host);
    } catch (IOException e) {
      Report.progress("%s could not be woken: %s", host, e);
    }
  }

  @Override
  public void close() throws IOException {
    Thread healing = cut;
    if (healing != null) {
      healing.interrupt();
      try {
        healing.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
