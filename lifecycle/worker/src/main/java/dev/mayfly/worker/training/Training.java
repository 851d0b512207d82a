package dev.mayfly.worker.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.plan.Plan.JoinStrategy;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SaveNow;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Yield;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.tables.commit.Preparation;
import dev.mayfly.worker.lambda.JobPrograms;
import dev.mayfly.worker.lambda.RuntimeLoop;
import dev.mayfly.worker.lambda.Scratch;
import dev.mayfly.worker.runner.Console;
import dev.mayfly.worker.session.Worker;
import dev.mayfly.worker.training.LoopbackScheduler.Peer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Takes a worker through what its first seconds usually hold, so that the JVM can record it. */
public final class Training {
  private static final Duration HEARTBEAT = Duration.ofSeconds(1);
  private static final int PAYLOAD_BYTES = 4 << 20;
  private static final int TRIES = 5;

  private final MemoryStore store = new MemoryStore();
  private final Grants grants = new Grants(store, "training");
  private final Console console = new Console(OutputStream.nullOutputStream());

  /** Numbered across all graphs, so that none finds another's shared values. */
  private int stages;

  private Training() {}

  /** Runs the training. It takes over the process's standard streams. */
  public static void run() throws Exception {
    Scratch.clear();
    JobPrograms.rehearse();
    Training training = new Training();
    training.console.takeOverSystemStreams();
    TrainingJob job = new TrainingJob(training.store);
    training.serve(
        null,
        List.of(
            job.plan(JoinStrategy.BROADCAST),
            job.plan(JoinStrategy.PARTITIONED),
            job.planWithFunction(),
            job.planCopy()));
    training.serve(null, List.of(job.planInRounds()));
    training.serve(null, job.planReports());
    new Preparation.Rehearsal(1).run(job::read);
    // S3's certificates are RSA, and a cluster's own are EC.
    for (String algorithm : List.of("RSA", "EC")) {
      try (TrainingKeys keys = new TrainingKeys(algorithm)) {
        training.serve(keys, List.of());
      }
    }
  }

  /**
   * The worker hangs up on a scheduler that is slow to answer, as this one is in cold code on a
   * busy machine. The script then starts again, with that code loaded.
   */
  private void serve(@Nullable TrainingKeys keys, List<TaskGraph> graphs) throws Exception {
    for (int tried = 1; ; tried++) {
      try {
        serveOnce(keys, graphs);
        return;
      } catch (IOException e) {
        if (tried == TRIES) {
          throw e;
        }
      }
    }
  }

  private void serveOnce(@Nullable TrainingKeys keys, List<TaskGraph> graphs) throws Exception {
    SSLContext tls = keys == null ? null : keys.serverContext();
    try (LoopbackBucket bucket = new LoopbackBucket(store, tls);
        LoopbackRuntimeApi api = new LoopbackRuntimeApi();
        LoopbackScheduler scheduler = new LoopbackScheduler(tls)) {
      Map<String, String> environment = new HashMap<>(bucket.settings().toEnvironment());
      environment.putAll(keys == null ? Map.of() : keys.environment());
      try (Worker worker = new Worker(environment, Worker.storeOf(environment), console)) {
        Invocation invocation = new Invocation("training", List.of(scheduler.address()));
        api.invoke(invocation.toJson(), Duration.ofMinutes(10));
        var served = new FutureTask<>(() -> new RuntimeLoop(api.address()).serveNext(worker));
        Thread.ofPlatform().daemon().start(served);
        try {
          play(scheduler, graphs);
          api.result();
          served.get();
        } finally {
          served.cancel(true);
        }
      }
    }
  }

  private void play(LoopbackScheduler scheduler, List<TaskGraph> graphs) throws Exception {
    scheduler.welcome(HEARTBEAT).close();
    try (Peer peer = scheduler.welcome(HEARTBEAT)) {
      checkpointAndResume(peer);
      for (TaskGraph graph : graphs) {
        runGraph(peer, graph);
      }
      peer.dismiss();
    }
  }

  private void checkpointAndResume(Peer peer) throws IOException {
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(jar)) {
      zip.putNextEntry(new ZipEntry("META-INF/MANIFEST.MF"));
      zip.write("Manifest-Version: 1.0\n".getBytes(UTF_8));
    }
    Grant.Builder grant =
        grants
            .of(new WarmUpTask(), 0, 1)
            .setJar(grants.stored(jar.toByteArray()))
            .setPayload(grants.stored(new byte[PAYLOAD_BYTES]));
    long token = grant.getLease().getToken();
    peer.grant(grant);
    peer.send(ToWorker.newBuilder().setSaveNow(SaveNow.newBuilder().setToken(token)));
    peer.commit();
    peer.send(ToWorker.newBuilder().setYield(Yield.newBuilder().setToken(token)));
    peer.grant(grants.again(grant).setHead(peer.commit().getCheckpoint()));
    peer.commit();
  }

  private NextTask hint(TaskGraph.Task task, int origin) throws IOException {
    return NextTask.newBuilder()
        .setPayload(grants.stored(task.payload()))
        .setOrigin(origin)
        .setStart(task.start())
        .setEnd(task.end())
        .build();
  }

  private void runGraph(Peer peer, TaskGraph graph) throws IOException, ClassNotFoundException {
    List<Blob> outputs = new ArrayList<>();
    Deque<TaskGraph.Stage> waiting = new ArrayDeque<>(graph.stages());
    while (!waiting.isEmpty()) {
      TaskGraph.Stage stage = waiting.remove();
      SegmentList.Builder segments = SegmentList.newBuilder();
      for (int origin = 0; origin < stage.tasks().size(); origin++) {
        TaskGraph.Task task = stage.tasks().get(origin);
        Grant.Builder grant = grants.of(stage.code(), task.start(), task.end()).setOrigin(origin);
        grant.setLease(grant.getLease().toBuilder().setStage(stages));
        stage.inputs().forEach(input -> grant.addInputs(outputs.get(input)));
        if (origin + 1 < stage.tasks().size()) {
          peer.willHint(hint(stage.tasks().get(origin + 1), origin + 1));
        }
        peer.grant(grant.setPayload(grants.stored(task.payload())));
        Commit commit;
        do {
          commit = peer.commit();
          for (ObjectRef segment : commit.getCheckpoint().getSegmentsList()) {
            segments.addSegments(ListedSegment.newBuilder().setObject(segment).setOrigin(origin));
          }
        } while (commit.getKind() == Commit.Kind.PERIODIC);
        for (StageSpec planned : commit.getCheckpoint().getPlanList()) {
          waiting.add(stageOf(planned));
        }
      }
      outputs.add(grants.stored(segments.build().toByteArray()));
      stages++;
    }
  }

  /** Reads a stage that a task planned. It is small enough to be inline. */
  private static TaskGraph.Stage stageOf(StageSpec spec)
      throws IOException, ClassNotFoundException {
    byte[] code = spec.getCode().getInline().toByteArray();
    return new TaskGraph.Stage(
        spec.getName(),
        (ResumableTask)
            Objects.requireNonNull(Closures.deserialize(code, Training.class.getClassLoader())),
        spec.getInputsList(),
        spec.getTasksList().stream()
            .map(
                task ->
                    new TaskGraph.Task(
                        task.getStart(),
                        task.getEnd(),
                        0,
                        task.getPayload().getInline().toByteArray()))
            .toList(),
        spec.getMinSplit());
  }
}
