package dev.mayfly.benchmarks.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.operators.exchange.Contents;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.GroupSketch;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Bundles;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Simulated workers commit the segments of a very large shuffle, with their notes. No rows move and
 * no object is stored, so this measures the schedulers alone.
 */
final class LargeShuffle {
  private static final long SEGMENT_BYTES = ExchangeWriter.SEGMENT_BYTES;
  private static final int BUCKETS = 256;
  private static final int SEGMENTS_OF_A_TASK = 30;
  private static final int WORKERS = 1000;
  private static final ByteString NOTE = note();

  private LargeShuffle() {}

  private static ByteString note() {
    int[] each = new int[BUCKETS];
    Arrays.fill(each, (int) (SEGMENT_BYTES / BUCKETS));
    return ByteString.copyFrom(Contents.encode(2 * SEGMENT_BYTES, new GroupSketch(), each, each));
  }

  /** What a task commits: all its segments, in bundles of so many, or with their notes for zero. */
  static List<ObjectRef> segments(LeaseRef lease, String worker, int inABundle) {
    String folder =
        Layout.jobFolder(lease.getJob()) + Layout.attemptFolder(lease.getToken(), worker);
    ObjectRef like =
        ObjectRef.newBuilder()
            .setSize(SEGMENT_BYTES)
            .setRows(1 << 20)
            .setCrc32C(1)
            .setNote(NOTE)
            .build();
    Stream<ObjectRef> segments =
        IntStream.range(0, SEGMENTS_OF_A_TASK)
            .mapToObj(number -> like.toBuilder().setKey(folder + number + ".rows").build());
    return (inABundle == 0
            ? segments
            : segments.gather(Gatherers.windowFixed(inABundle)).map(LargeShuffle::bundle))
        .toList();
  }

  private static ObjectRef bundle(List<ObjectRef> segments) {
    ObjectRef.Builder list =
        ObjectRef.newBuilder()
            .setKey(segments.getLast().getKey().replace(".rows", ".bundle"))
            .setCrc32C(1);
    return Bundles.of(list.setSize(Bundles.list(segments).length).build(), segments);
  }

  /**
   * The job goes through a change of leader while its last stage's one task holds the whole list.
   */
  static void measure(Options options, double terabytes, int segmentsEach, Report report)
      throws IOException, InterruptedException {
    int writers = (int) Math.ceil(terabytes * 1e12 / (double) (SEGMENT_BYTES * SEGMENTS_OF_A_TASK));
    try (var cluster =
        SimulatedCluster.withDefaultHeap(options, ClusterSpec.builder().workers(WORKERS))) {
      cluster.tally.segmentsEach = segmentsEach;
      cluster.tally.holdLastStage();
      String job = cluster.bed.client().submit(NoOpJob.withReader(writers)).id();
      JobStatus status = awaitReader(cluster, job);
      report.atLeast(
          "TB of shuffle segments recorded",
          terabytes,
          (double) status.stages().getFirst().bytes() / 1e12);
      report.atMost(
          "MiB live in the leader's heap of 2,048", 512, (double) (cluster.liveBytes() >> 20));
      LocalCluster nodes = cluster.bed.local();
      nodes.kill(nodes.leader());
      cluster.tally.release();
      NoOpJob.requireDone(cluster.bed.client().await(job), writers);
    }
  }

  private static JobStatus awaitReader(SimulatedCluster cluster, String job) throws IOException {
    while (true) {
      JobStatus status = cluster.bed.client().api().status(job, Duration.ofSeconds(1));
      if (status.state().ended()) {
        throw new IOException(
            "the shuffle ended after %.1f TB: %s"
                .formatted((double) status.stages().getFirst().bytes() / 1e12, status.failure()));
      }
      if (status.stages().getLast().running() > 0) {
        return status;
      }
    }
  }
}
