package dev.mayfly.benchmarks.storm;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.submit.StageCode;
import dev.mayfly.cluster.Installation;
import dev.mayfly.platform.admin.AnnouncedAttempt;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.Slice;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SubmitRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A job of one task a worker. It is reserved and uploaded well before it is submitted, so that the
 * floor can read the very same objects, and no more than a few payloads are ever in memory.
 */
final class StormJob {
  private record Payload(SubmitRequest.Stored stored, long checksum) {}

  /** The job has no such stage. */
  private static final int FLOOR_STAGE = 1;

  private final MayflyClient client;
  private final JobStatus reserved;
  private final int tasks;
  private final SubmitRequest.Stored jar;
  private final byte[] code;
  private final List<Payload> payloads;
  private long steps;

  /** Reserves a job, and stores one payload for each task or one for all. */
  StormJob(MayflyClient client, int tasks, boolean distinct, int payloadBytes, long seed)
      throws IOException {
    this.client = client;
    this.tasks = tasks;
    String key = UUID.randomUUID().toString();
    reserved =
        client
            .api()
            .reserve(
                ReserveRequest.of(key, key, System.currentTimeMillis(), "bench-out/" + key)
                    .build());
    jar = store(Files.readAllBytes(Installation.find().jar("benchmarks")));
    code =
        StageCode.serialize(
            new TaskGraph.Stage("storm", new StormTask(), List.of(), List.of(), 0), _ -> {});
    payloads =
        Parallel.map(
            IntStream.range(0, distinct ? tasks : 1).boxed().toList(),
            Parallel.TRANSFERS,
            index -> {
              byte[] bytes = new byte[payloadBytes];
              new SplittableRandom(seed * 1_000_003 + index).nextBytes(bytes);
              return new Payload(store(bytes), StormTask.checksum(bytes));
            });
  }

  private SubmitRequest.Stored store(byte[] bytes) throws IOException {
    String hash = HexFormat.of().formatHex(Hashes.sha256().digest(bytes));
    String name = Layout.uploadName(hash);
    client.store().put(Layout.jobFolder(id()) + name, bytes);
    return new SubmitRequest.Stored(name, 0, bytes.length, hash, Hashes.crc32c(bytes));
  }

  String id() {
    return reserved.id();
  }

  int tasks() {
    return tasks;
  }

  private Payload payload(int task) {
    return payloads.get(task % payloads.size());
  }

  /** The invocation of a {@link BareFetch} that reads a task's payload. */
  String bareFetch(int task) {
    SubmitRequest.Stored stored = payload(task).stored();
    return Layout.jobFolder(id()) + stored.name() + " " + stored.length();
  }

  /** A grant that moves the same bytes as the job's own task does. */
  Grant.Builder floorGrant(int task, Duration taskTime) {
    return Grant.newBuilder()
        .setLease(
            LeaseRef.newBuilder().setJob(id()).setStage(FLOOR_STAGE).setTask(task).setToken(1))
        .setJar(blob(jar))
        .setCode(Blob.newBuilder().setInline(ByteString.copyFrom(code)))
        .setPayload(blob(payload(task).stored()))
        .setEnd(taskTime.toSeconds() * StormTask.STEPS_A_SECOND);
  }

  private static Blob.Builder blob(SubmitRequest.Stored stored) {
    return Blob.newBuilder()
        .setStored(
            Slice.newBuilder()
                .setName(stored.name())
                .setLength(stored.length())
                .setSha256(ByteString.fromHex(stored.sha256()))
                .setCrc32C(Objects.requireNonNull(stored.crc32c()).intValue()));
  }

  /** Whether an attempt is one of the job's own, and not of its floor. */
  boolean owns(AnnouncedAttempt attempt) {
    return attempt.job().equals(id()) && Integer.parseInt(attempt.stage()) != FLOOR_STAGE;
  }

  /** Plans tasks that each take this long once they run. */
  SubmitRequest plan(Duration taskTime) throws IOException {
    steps = taskTime.toSeconds() * StormTask.STEPS_A_SECOND;
    List<SubmitRequest.Task> planned =
        IntStream.range(0, tasks)
            .mapToObj(
                task ->
                    new SubmitRequest.Task(
                        0, steps, 0, new SubmitRequest.Part(null, payload(task).stored())))
            .toList();
    var stage =
        new SubmitRequest.Stage("storm", new SubmitRequest.Part(code, null), List.of(), planned, 0);
    return new SubmitRequest(
        "storm", new SubmitRequest.Part(null, jar), List.of(stage), "csv", List.of());
  }

  /** Returns once no task waits and few fetch, and those waits have been reported. */
  void awaitAllRunning() throws IOException, InterruptedException {
    SchedulerApi api = client.api();
    do {
      Thread.sleep(Duration.ofSeconds(1));
    } while (api.cluster().queuedTasks() > 0
        || api.workers().stream().filter(worker -> worker.phase().equals("FETCHING")).count()
            > tasks / 20);
    Thread.sleep(Duration.ofSeconds(1));
  }

  /** Waits for the job, and fails unless every task wrote exactly its line. */
  JobStatus awaitExactAnswer(Testbed bed) throws IOException {
    JobStatus status = client.await(id());
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException("the job ended as " + status.state() + ": " + status.failure());
    }
    StormTask.check(
        bed.lines(status.output()),
        IntStream.range(0, tasks).mapToObj(task -> payload(task).checksum()).toList(),
        steps);
    return status;
  }
}
