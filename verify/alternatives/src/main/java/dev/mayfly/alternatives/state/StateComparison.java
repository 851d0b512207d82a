package dev.mayfly.alternatives.state;

import dev.mayfly.api.data.Type;
import dev.mayfly.operators.aggregate.FinalAggregation;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.worker.lease.Saved.Sequel;
import dev.mayfly.worker.task.Sandbox;
import dev.mayfly.worker.task.TaskAttempt;
import dev.mayfly.worker.task.WriteTurns;
import dev.mayfly.worker.training.Grants;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one worker's share of the 40 TB job, 175 million rows, through the product's operators, and
 * prints what each way of holding its groups costs.
 */
public final class StateComparison {
  private static final long ROWS = 175_000_000;
  private static final long HEAP = 1600L << 20;
  private static final int BUCKETS = 256;

  private enum Way {
    /** The product: a checkpoint passes the groups on as a segment. */
    FLUSHED,
    /** The same, with each bucket's rows in the order in which they came. */
    UNSORTED,
    /** A checkpoint saves the changed groups, as a final aggregate does, and the table stays. */
    SAVED,
    /** The same, but the attempt stops at each checkpoint, and the next one loads the table. */
    RELOADED
  }

  private final MemoryStore store = new MemoryStore();
  private final Grants grants = new Grants(store, "comparison");
  private final Way way;
  private long segments;
  private long segmentBytes;

  private StateComparison(Way way) {
    this.way = way;
  }

  public static void main(String[] arguments) throws Exception {
    System.out.println("way | checkpoints | segments | MB for readers | MB written | seconds");
    new StateComparison(Way.FLUSHED).run(1);
    new StateComparison(Way.UNSORTED).run(1);
    for (int parts : new int[] {4, 16}) {
      for (Way way : List.of(Way.FLUSHED, Way.SAVED, Way.RELOADED)) {
        new StateComparison(way).run(parts);
      }
    }
  }

  private void run(int parts) throws Exception {
    long began = System.nanoTime();
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    try (Sandbox sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, HEAP)) {
      Grant.Builder grant = grants.of(task(), 0, ROWS).setIntermediate(true);
      TaskAttempt attempt = restored(sandbox, grant);
      for (int part = 1; attempt.step(); ) {
        if (part < parts && attempt.position() >= ROWS * part / parts) {
          part++;
          grant.setHead(save(attempt, way == Way.RELOADED ? Sequel.STOPS : Sequel.CONTINUES));
          if (way == Way.RELOADED) {
            attempt.close();
            grant = grants.again(grant);
            attempt = restored(sandbox, grant);
          }
        }
      }
      var _ = save(attempt, Sequel.FINISHES);
      attempt.close();
    }
    long written = store.list("").stream().mapToLong(ObjectInfo::size).sum();
    System.out.printf(
        "%s | %d | %d | %d | %d | %.1f%n",
        way,
        parts - 1,
        segments,
        segmentBytes / 1_000_000,
        written / 1_000_000,
        (double) (System.nanoTime() - began) / 1e9);
  }

  private static TaskAttempt restored(Sandbox sandbox, Grant.Builder grant) throws Exception {
    TaskAttempt attempt = new TaskAttempt(sandbox, grant.build(), "worker", WriteTurns.AT_ONCE);
    attempt.restore();
    return attempt;
  }

  private Checkpoint save(TaskAttempt attempt, Sequel sequel) throws Exception {
    Checkpoint checkpoint = attempt.save(sequel).get().checkpoint();
    segments += checkpoint.getSegmentsCount();
    segmentBytes += checkpoint.getSegmentsList().stream().mapToLong(ObjectRef::getSize).sum();
    return checkpoint;
  }

  private PipelineTask task() {
    Grouping grouping = SkewedClicks.TOTALS;
    if (way == Way.SAVED || way == Way.RELOADED) {
      // The results of a count and of a sum can stand for their states.
      List<Type> results = new ArrayList<>(grouping.keyTypes());
      grouping.aggregations().forEach(each -> results.add(each.type()));
      return new PipelineTask(
          new SkewedClicks(),
          List.of(new FinalAggregation.Spec(grouping)),
          writer(grouping, results));
    }
    Sink.Spec writer = writer(grouping, grouping.stateTypes());
    return new PipelineTask(
        new SkewedClicks(), List.of(), new PartialAggregation.Spec(grouping, writer));
  }

  private Sink.Spec writer(Grouping grouping, List<Type> types) {
    int[] sortKeys = way == Way.UNSORTED ? new int[0] : grouping.keyColumns();
    return new ExchangeWriter.Spec(types, new int[] {0}, BUCKETS, grouping.keyColumns(), sortKeys);
  }
}
