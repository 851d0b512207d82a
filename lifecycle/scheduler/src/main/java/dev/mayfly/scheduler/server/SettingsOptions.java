package dev.mayfly.scheduler.server;

import static dev.mayfly.scheduler.core.Settings.DEFAULTS;

import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.core.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** An option for each of the core's {@link Settings}. */
final class SettingsOptions {
  @Option(names = "--slots", description = "The most workers to run at once.")
  int slots = DEFAULTS.slots();

  @Option(
      names = "--function",
      split = ",",
      description = "The worker functions, as NAME or NAME=8GB. Those of one size take turns.")
  List<String> functions = DEFAULTS.functions();

  @Option(names = "--heartbeat", description = "How often a worker reports.")
  Duration heartbeat = DEFAULTS.heartbeat();

  @Option(names = "--lease", description = "The silence after which a worker loses its task.")
  Duration lease = DEFAULTS.lease();

  @Option(
      names = {"--lifetime", "--worker-lifetime"},
      description = "The platform's cap on an invocation.")
  Duration lifetime = DEFAULTS.workerLifetime();

  @Option(names = "--idle-timeout", description = "How long an idle worker is kept.")
  Duration idleTimeout = DEFAULTS.idleTimeout();

  @Option(names = "--dial-timeout", description = "How long an invocation has to dial in.")
  Duration dialTimeout = DEFAULTS.dialTimeout();

  @Option(names = "--stuck-after", description = "How long a task may make no progress.")
  Duration stuckAfter = DEFAULTS.stuckAfter();

  @Option(names = "--head-start", description = "The slot time for which a small job goes first.")
  Duration headStart = DEFAULTS.headStart();

  @Option(names = "--reservation", description = "How long a client has to upload and submit.")
  Duration reservation = DEFAULTS.reservation();

  @Option(names = "--history", description = "How long ended jobs and their keys are kept.")
  Duration history = DEFAULTS.history();

  @Option(names = "--max-history", description = "The most ended jobs that are kept.")
  int maxHistory = DEFAULTS.maxHistory();

  @Option(names = "--max-jobs", description = "The most jobs that are reserved or running.")
  int maxJobs = DEFAULTS.maxJobs();

  @Option(names = "--max-jobs-per-analyst", description = "The same, for one analyst.")
  int maxJobsPerAnalyst = DEFAULTS.maxJobsPerAnalyst();

  @Option(names = "--max-tasks", description = "The most planned tasks in running jobs.")
  long maxTasks = DEFAULTS.maxTasks();

  @Option(names = "--link-mbit", description = "The speed of one worker's link.")
  int linkMbit = DEFAULTS.speeds().linkMbit();

  @Option(
      names = "--store-mbit",
      description = "What the store can move for all workers, or 0 for as much as their links.")
  int storeMbit = DEFAULTS.speeds().storeMbit();

  @Option(
      names = "--store-reads",
      description =
          "The reads a second that all jobs may make. By default, scans find the store's rate.")
  @Nullable Integer storeReads;

  @Option(names = "--store-writes", description = "The writes a second that all jobs may make.")
  int storeWrites = DEFAULTS.speeds().writesPerSecond();

  @Option(names = "--store-latency", description = "How long a read takes to its first byte.")
  Duration storeLatency = Duration.ofMillis(DEFAULTS.speeds().latencyMs());

  // With none, one bucket's request rates bound a large exchange, to about 600 workers on S3. They
  // must be created first. See journal/a-large-exchange.md.
  @Option(
      names = "--scratch-buckets",
      description =
          "How many buckets, named BUCKET-scratch-1 and so on, hold exchanges and spills.")
  int scratchBuckets = DEFAULTS.speeds().scratchBuckets();

  Settings toSettings() {
    return new Settings(
        slots,
        functions,
        heartbeat,
        lease,
        lifetime,
        idleTimeout,
        dialTimeout,
        stuckAfter,
        headStart,
        reservation,
        history,
        maxHistory,
        maxJobs,
        maxJobsPerAnalyst,
        maxTasks,
        Runtime.getRuntime().maxMemory() / 2,
        new ClusterSpeeds(
            linkMbit,
            storeMbit,
            Objects.requireNonNullElse(storeReads, DEFAULTS.speeds().readsPerSecond()),
            storeWrites,
            Math.toIntExact(storeLatency.toMillis()),
            storeReads == null,
            scratchBuckets));
  }
}
