package dev.mayfly.alternatives.isolation;

import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.cluster.Installation;
import dev.mayfly.proto.Grant;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.worker.training.Grants;
import dev.mayfly.worker.training.LoopbackBucket;
import dev.mayfly.worker.training.LoopbackScheduler;
import dev.mayfly.worker.training.TrainingKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Times one-task jobs with their own code, from the invocation to the commit, with and without TLS.
 * Arguments, if there are any, are the worker's command.
 */
public final class IsolationComparison {
  private static final int JOBS = 11;
  private static final Duration BETWEEN_JOBS = Duration.ofSeconds(1);

  private enum Way {
    EXIT,
    CHILD,
    SPARE_CHILD
  }

  private IsolationComparison() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<String> worker =
        arguments.length > 0
            ? List.of(arguments)
            : Installation.find().workerCommand().stream()
                .filter(word -> !word.contains("{tmp}"))
                .toList();
    try (TrainingKeys keys = new TrainingKeys("RSA")) {
      for (Way way : Way.values()) {
        measure(way, worker, null);
        measure(way, worker, keys);
      }
    }
  }

  private static void measure(Way way, List<String> worker, @Nullable TrainingKeys keys)
      throws IOException, InterruptedException {
    SSLContext tls = keys == null ? null : keys.serverContext();
    MemoryStore store = new MemoryStore();
    byte[] jar = Files.readAllBytes(Installation.find().jar("alternatives"));
    List<Double> millis = new ArrayList<>();
    List<Double> cpuMillis = new ArrayList<>();
    long residentMib = 0;
    try (LoopbackBucket bucket = new LoopbackBucket(store, tls);
        LoopbackScheduler scheduler = new LoopbackScheduler(tls)) {
      Map<String, String> environment = new HashMap<>(bucket.settings().toEnvironment());
      environment.putAll(keys == null ? Map.of() : keys.environment());
      Sandbox stays = way == Way.EXIT ? null : Sandbox.start(supervised(way, worker), environment);
      for (int job = 0; job < JOBS; job++) {
        Grants grants = new Grants(store, "job" + job);
        Grant.Builder grant = grants.of(new Nothing(), 0, 1).setJar(grants.stored(jar));
        Thread.sleep(BETWEEN_JOBS);
        long start = System.nanoTime();
        Sandbox sandbox = stays == null ? Sandbox.start(worker, environment) : stays;
        Invocation invocation = new Invocation("ticket", List.of(scheduler.address()));
        sandbox.api().invoke(invocation.toJson(), Duration.ofMinutes(10));
        try (LoopbackScheduler.Peer peer = scheduler.welcome(Duration.ofSeconds(1))) {
          peer.grant(grant);
          peer.commit();
          millis.add((double) (System.nanoTime() - start) / 1e6);
          cpuMillis.add((double) sandbox.newestCpuTime().toMillis());
          residentMib = sandbox.residentMib();
          peer.dismiss();
        }
        sandbox.api().result();
        if (stays == null || job == JOBS - 1) {
          sandbox.close();
        }
      }
    }
    System.out.printf(
        "%-12s %-5s median %4.0f ms, worst %4.0f ms, worker's CPU %4.0f ms, %3d MiB%n",
        way,
        tls == null ? "plain" : "TLS",
        Report.percentile(millis, 0.5),
        Report.percentile(millis, 1),
        Report.percentile(cpuMillis, 0.5),
        residentMib);
  }

  private static List<String> supervised(Way way, List<String> worker) {
    List<String> command = new ArrayList<>(List.of(Installation.jdkTool("java")));
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms8m", "-cp"));
    command.add(System.getProperty("java.class.path"));
    command.addAll(List.of(Supervisor.class.getName(), "" + (way == Way.SPARE_CHILD)));
    command.addAll(worker);
    return command;
  }

  private record Nothing() implements ResumableTask {
    @Override
    public void restore(TaskContext context) {}

    @Override
    public boolean step() {
      return false;
    }

    @Override
    public long position() {
      return 0;
    }

    @Override
    public void snapshot(Snapshot snapshot) {}
  }
}
