package dev.mayfly.alternatives.state;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.MergeSource;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.worker.lease.Saved.Sequel;
import dev.mayfly.worker.task.Sandbox;
import dev.mayfly.worker.task.TaskAttempt;
import dev.mayfly.worker.task.WriteTurns;
import dev.mayfly.worker.training.Grants;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Prints what the groups of some seconds of the main job's scan take in a segment, and what it
 * costs to merge twenty such. The task's memory follows the heap, so run it with a worker's
 * options. With {@code -DbySegment=true} a merge takes one segment after another.
 */
public final class SegmentSizes {
  private static final long ROWS_PER_SECOND = 1_035_000;
  private static final int BUCKETS = 256;

  private final MemoryStore store = new MemoryStore();
  private final Grants grants = new Grants(store, "sizes");

  private SegmentSizes() {}

  /** The arguments are the numbers of seconds. */
  public static void main(String[] arguments) throws Exception {
    System.out.println("task | segments | groups | MB | bits a group | CPU-seconds");
    for (String seconds : arguments) {
      var _ = new SegmentSizes().scan(0, Integer.parseInt(seconds));
    }
    SegmentSizes sizes = new SegmentSizes();
    List<ObjectRef> segments = new ArrayList<>();
    for (int each = 0; each < 20; each++) {
      segments.addAll(sizes.scan(6 * each, 6));
    }
    for (int round = 0; round < 3; round++) {
      sizes.merge(segments, Boolean.getBoolean("bySegment"));
    }
  }

  private List<ObjectRef> scan(int from, int seconds) throws Exception {
    PipelineTask task = task(new SkewedClicks(), SkewedClicks.TOTALS);
    return run(
        seconds + " s of the scan",
        grants.of(task, from * ROWS_PER_SECOND, (from + seconds) * ROWS_PER_SECOND));
  }

  private void merge(List<ObjectRef> segments, boolean bySegment) throws Exception {
    Grouping states = SkewedClicks.TOTALS.ofStates();
    SegmentList.Builder list = SegmentList.newBuilder();
    segments.forEach(each -> list.addSegments(ListedSegment.newBuilder().setObject(each)));
    Source.Spec source =
        bySegment
            ? new ExchangeSource.PartSpec(states.stateTypes(), BUCKETS)
            : new MergeSource.PartSpec(states.stateTypes(), BUCKETS);
    PipelineTask task = task(source, states);
    var _ =
        run(
            "a merge of " + segments.stream().mapToLong(ObjectRef::getRows).sum() + " rows",
            grants
                .of(task, 0, TaskGraph.Merging.POSITIONS)
                .addInputs(Blob.newBuilder().setInline(list.build().toByteString())));
  }

  private static PipelineTask task(Source.Spec source, Grouping grouping) {
    int[] keys = grouping.keyColumns();
    var writer = new ExchangeWriter.Spec(grouping.stateTypes(), new int[] {0}, BUCKETS, keys, keys);
    return new PipelineTask(source, List.of(), new PartialAggregation.Spec(grouping, writer));
  }

  private List<ObjectRef> run(String name, Grant.Builder grant) throws Exception {
    double before = processorSeconds();
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    long heap = Runtime.getRuntime().maxMemory();
    try (Sandbox sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, heap);
        TaskAttempt attempt =
            new TaskAttempt(
                sandbox, grant.setIntermediate(true).build(), "worker", WriteTurns.AT_ONCE)) {
      attempt.restore();
      for (boolean more = true; more; ) {
        more = attempt.step();
      }
      List<ObjectRef> written = attempt.save(Sequel.FINISHES).get().checkpoint().getSegmentsList();
      double bytes = written.stream().mapToDouble(each -> (double) each.getSize()).sum();
      double rows = written.stream().mapToDouble(each -> (double) each.getRows()).sum();
      System.out.printf(
          "%s | %d | %.0f | %.2f | %.1f | %.2f%n",
          name, written.size(), rows, bytes / 1e6, 8 * bytes / rows, processorSeconds() - before);
      return written;
    }
  }

  private static double processorSeconds() {
    return (double) ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis()
        / 1e3;
  }
}
