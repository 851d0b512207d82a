package dev.mayfly.benchmarks.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.recovery.StopwatchJob;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.cluster.Role;
import dev.mayfly.http.Exchange;
import dev.mayfly.http.HttpServer;
import dev.mayfly.http.Response;
import dev.mayfly.platform.profile.Profile;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.scheduler.api.JobStatus;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Real schedulers with a heap of 1 GB each and a real store, whose Lambda API is this process: each
 * invocation starts a {@link SimulatedWorker}.
 */
public final class SimulatedCluster implements AutoCloseable {
  /** A checked job, timed from before its plan was encoded until its manifest was reported. */
  record Timed(JobStatus status, double seconds) {}

  private static final Duration JVM_START = Duration.ofMillis(300);

  final Tally tally = new Tally();
  final SimulatedHosts hosts = new SimulatedHosts();
  final Testbed bed;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 8), NioIoHandler.newFactory());
  private final HttpServer lambda;
  private final @Nullable SslContext tls;

  /** Invokes with events, since an open call would take a second descriptor for each worker. */
  SimulatedCluster(Options options, ClusterSpec.Builder spec) throws IOException {
    this(options, withSmallHeap(spec), "Event", "30m");
  }

  /** Invokes as a real cluster does, and each call has a cold start. */
  public static SimulatedCluster likeLambda(Options options, ClusterSpec.Builder spec)
      throws IOException {
    return new SimulatedCluster(options, withSmallHeap(spec), "RequestResponse", "1s");
  }

  /** As the constructor, but with the heap that schedulers have by default. */
  static SimulatedCluster withDefaultHeap(Options options, ClusterSpec.Builder spec)
      throws IOException {
    return new SimulatedCluster(options, spec, "Event", "30m");
  }

  private static ClusterSpec.Builder withSmallHeap(ClusterSpec.Builder spec) {
    return spec.javaOptions(Role.SCHEDULER, "-Xmx1g");
  }

  private SimulatedCluster(
      Options options, ClusterSpec.Builder spec, String type, String idleTimeout)
      throws IOException {
    int port;
    // The schedulers need its address, and it needs their key. They call it only for a job.
    try (ServerSocket held = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = held.getLocalPort();
      String scheme = options.usesTls() ? "https" : "http";
      bed =
          Testbed.open(
              options,
              spec.schedulerOption("platform", scheme + "://127.0.0.1:" + port)
                  .schedulerOption("invocation-type", type)
                  .schedulerOption("idle-timeout", idleTimeout));
    }
    tls =
        options.usesTls()
            ? SslContextBuilder.forClient()
                .trustManager(bed.tls().trustManagers())
                .endpointIdentificationAlgorithm(null)
                .build()
            : null;
    lambda =
        HttpServer.start(
            HttpServer.Options.of("lambda", "127.0.0.1", port).withTls(bed.tls().serverContext()),
            this::invoked);
  }

  private void invoked(Exchange call) {
    switch (String.valueOf(call.header("X-Amz-Invocation-Type"))) {
      case "DryRun" -> call.respond(Response.empty(204));
      case "Event" -> {
        workerFor(call, () -> {}).start();
        call.respond(Response.empty(202));
      }
      default -> {
        SimulatedWorker worker = workerFor(call, () -> call.respond(Response.empty(200)));
        double luck = Math.pow(ThreadLocalRandom.current().nextDouble(), 3);
        Duration start = Profile.AWS.coldStart().at(luck).plus(JVM_START);
        var _ = loops.schedule(worker::start, start.toMillis(), TimeUnit.MILLISECONDS);
      }
    }
  }

  private SimulatedWorker workerFor(Exchange call, Runnable ended) {
    return new SimulatedWorker(
        Invocation.parse(new String(call.body(), UTF_8)), loops.next(), tls, tally, hosts, ended);
  }

  public Testbed bed() {
    return bed;
  }

  /** From now on, workers take so long for each position of a task, and save when asked. */
  public void pace(Duration step) {
    tally.step = step;
  }

  /** Fails unless each task of a paced job was covered exactly once. */
  public void check(String job, int tasks) throws IOException {
    tally.checkResults(job, tasks);
  }

  /**
   * Simulated workers share a few threads and one limit on descriptors, and each dials every member
   * while the leader is slow. If they run late or out of sockets, they lose their leases together,
   * which says nothing of the schedulers.
   */
  public void reportStrain(String when, Report report) {
    report.figure(
        "ms by which simulated workers ran late " + when + ", at most",
        tally.takeLateness().toMillis());
    report.figure("their dials that had no socket " + when, tally.takeLackedSockets());
  }

  long leaderPid() throws IOException {
    return Objects.requireNonNull(
        bed.local().nodes().stream().filter(NodeStatus::leader).findAny().orElseThrow().pid());
  }

  /** Leaves the leader the first few of the cores that it may use. */
  void confineLeader(int cores) throws IOException, InterruptedException {
    String pid = Long.toString(leaderPid());
    Matcher allowed =
        Pattern.compile("Cpus_allowed_list:\\s*(\\d+)")
            .matcher(Files.readString(Path.of("/proc", pid, "status")));
    int first = allowed.find() ? Integer.parseInt(allowed.group(1)) : 0;
    var _ =
        new ProcessBuilder("taskset", "-a", "-p", "-c", first + "-" + (first + cores - 1), pid)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
  }

  String submit(int tasks) throws IOException {
    return bed.client().submit(NoOpJob.of(tasks)).id();
  }

  String submitPaced(int tasks, Duration each) throws IOException {
    pace(StopwatchJob.STEP);
    var graph = StopwatchJob.graph(StopwatchJob.tasks(tasks, each), false);
    var jar = Installation.find().jar("benchmarks");
    return bed.client().submit(Submission.of("paced", jar, graph, Run.freshOutput())).id();
  }

  JobStatus finishPaced(String job, int tasks) throws IOException, InterruptedException {
    JobStatus status = NoOpJob.requireDone(bed.client().await(job), tasks);
    check(job, tasks);
    return status;
  }

  JobStatus finish(String job, int tasks) throws IOException, InterruptedException {
    JobStatus status = NoOpJob.requireDone(bed.client().await(job), tasks);
    tally.check(job, tasks);
    return status;
  }

  Timed run(int tasks) throws IOException, InterruptedException {
    long start = System.nanoTime();
    JobStatus status = finish(submit(tasks), tasks);
    return new Timed(status, (double) (System.nanoTime() - start) / 1e9);
  }

  /** Has this many workers hold a lease at the same moment, and times only that. */
  Timed gather(int workers) throws IOException, InterruptedException {
    long start = System.nanoTime();
    tally.hold(_ -> true);
    String job = submit(workers);
    tally.awaitHeld(workers);
    double seconds = (double) (System.nanoTime() - start) / 1e9;
    tally.release();
    return new Timed(finish(job, workers), seconds);
  }

  /** The bytes that the leader's heap holds after a full collection. */
  long liveBytes() throws IOException {
    Process jcmd =
        new ProcessBuilder(Installation.jdkTool("jcmd"), "" + leaderPid(), "GC.class_histogram")
            .start();
    try (InputStream out = jcmd.getInputStream()) {
      Matcher total =
          Pattern.compile("Total +\\d+ +(\\d+)").matcher(new String(out.readAllBytes(), UTF_8));
      if (!total.find()) {
        throw new IOException("jcmd gave no histogram of the leader's heap");
      }
      return Long.parseLong(total.group(1));
    }
  }

  @Override
  public void close() {
    bed.close();
    lambda.close();
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
