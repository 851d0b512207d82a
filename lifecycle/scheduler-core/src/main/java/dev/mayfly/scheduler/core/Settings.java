package dev.mayfly.scheduler.core;

import dev.mayfly.scheduler.api.ClusterSpeeds;
import java.time.Duration;
import java.util.List;

/**
 * What an operator can tune. Only the leader reads these, so members may differ.
 *
 * @param slots the most workers to run at once
 * @param functions as {@link FunctionSpec#parse} reads them. A size may have several, since
 *     Lambda's start rate is for each function
 * @param workerLifetime the platform's cap, after which no zombie can still write
 * @param idleTimeout how long a worker with nothing to do is kept, and billed
 * @param dialTimeout how long an invocation has to dial in before it is replaced; tickets last this
 *     long
 * @param stuckAfter how long an attempt may go without progress. By default, only its worker's life
 *     limits one call of job code
 * @param headStart the slot time for which a new job with few tasks goes before all others
 * @param reservation how long a client has to upload and submit
 * @param history how long ended jobs and their submit keys are kept
 * @param maxHistory the most ended jobs that are kept
 * @param maxJobs the most jobs that are reserved or running
 * @param maxTasks the most planned tasks in running jobs
 * @param maxHeldBytes the most heap that all jobs may take, which every member must have twice over
 */
public record Settings(
    int slots,
    List<String> functions,
    Duration heartbeat,
    Duration lease,
    Duration workerLifetime,
    Duration idleTimeout,
    Duration dialTimeout,
    Duration stuckAfter,
    Duration headStart,
    Duration reservation,
    Duration history,
    int maxHistory,
    int maxJobs,
    int maxJobsPerAnalyst,
    long maxTasks,
    long maxHeldBytes,
    ClusterSpeeds speeds) {

  /** The production settings. */
  public static final Settings DEFAULTS =
      new Settings(
          3000,
          List.of("mayfly-worker"),
          Duration.ofSeconds(1),
          Duration.ofSeconds(10),
          Duration.ofMinutes(10),
          Duration.ofSeconds(1),
          Duration.ofSeconds(60),
          Duration.ofMinutes(10),
          Duration.ofSeconds(20),
          Duration.ofMinutes(30),
          Duration.ofDays(7),
          5000,
          10_000,
          200,
          1_000_000,
          1L << 30,
          ClusterSpeeds.DEFAULTS);

  public Settings {
    functions = List.copyOf(functions);
    List<FunctionSpec> specs = functions.stream().map(FunctionSpec::parse).distinct().toList();
    if (specs.isEmpty() || specs.stream().anyMatch(spec -> spec.name().isBlank())) {
      throw new IllegalArgumentException("--function needs one or more names, between commas");
    }
    if (specs.stream().map(FunctionSpec::name).distinct().count() < specs.size()) {
      throw new IllegalArgumentException("--function gives one function two sizes");
    }
    if (slots < 1 || !heartbeat.isPositive() || lease.compareTo(heartbeat.multipliedBy(3)) < 0) {
      throw new IllegalArgumentException(
          "a scheduler needs at least one slot, and a lease of at least three heartbeats");
    }
  }

  public List<FunctionSpec> functionSpecs() {
    return functions.stream().map(FunctionSpec::parse).toList();
  }

  public Settings withSlots(int count) {
    return withFleet(count, functions, speeds);
  }

  public Settings withFunctions(List<String> names) {
    return withFleet(slots, names, speeds);
  }

  public Settings withSpeeds(ClusterSpeeds profile) {
    return withFleet(slots, functions, profile);
  }

  private Settings withFleet(int count, List<String> names, ClusterSpeeds profile) {
    return new Settings(
        count,
        names,
        heartbeat,
        lease,
        workerLifetime,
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
        maxHeldBytes,
        profile);
  }
}
