package dev.mayfly.alternatives.state;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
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
import dev.mayfly.worker.task.Attempt;
import dev.mayfly.worker.task.Sandbox;
import dev.mayfly.worker.task.WriteTurns;
import dev.mayfly.worker.training.Grants;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs one worker's share of the 40 TB job, 175 million rows, through the product's partial
 * aggregation, and prints what each way of holding its groups costs.
 */
public final class StateComparison {
  private static final long ROWS = 175_000_000;
  private static final long HEAP = 1600L << 20;
  private static final int BUCKETS = 256;

  private enum Pause {
    /** A checkpoint that saves the changed groups. */
    SAVE,
    /** The attempt stops and writes its groups as a segment. So does a task that ends. */
    FLUSH,
    /** The attempt saves the changed groups and stops, and the next one loads them. */
    SAVE_AND_RELOAD
  }

  private final MemoryStore store = new MemoryStore();
  private final Grants grants = new Grants(store, "comparison");
  private final boolean sorts;
  private long segments;
  private long segmentBytes;

  private StateComparison() {
    this(true);
  }

  private StateComparison(boolean sorts) {
    this.sorts = sorts;
  }

  public static void main(String[] arguments) throws Exception {
    System.out.println("way | segments | MB for readers | MB written | seconds");
    new StateComparison().run("One task, never saved", Pause.SAVE, 1);
    new StateComparison(false).run("The same, with its buckets unsorted", Pause.SAVE, 1);
    new StateComparison().run("One task, saved 3 times (the product)", Pause.SAVE, 4);
    new StateComparison().run("One task, flushed at 3 checkpoints or yields", Pause.FLUSH, 4);
    new StateComparison().run("One task, reloaded after 3 yields", Pause.SAVE_AND_RELOAD, 4);
    new StateComparison().run("A task for each 2 GB", Pause.FLUSH, 7);
    new StateComparison().run("One task, flushed at 15 yields", Pause.FLUSH, 16);
    new StateComparison().run("One task, reloaded after 15 yields", Pause.SAVE_AND_RELOAD, 16);
  }

  private void run(String way, Pause pause, int parts) throws Exception {
    long began = System.nanoTime();
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    try (Sandbox sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, HEAP)) {
      Grant.Builder grant = grants.of(task(), 0, ROWS).setIntermediate(true);
      Attempt attempt = restored(sandbox, grant);
      for (int part = 1; attempt.step(); ) {
        if (part < parts && attempt.position() >= ROWS * part / parts) {
          part++;
          grant.setHead(save(attempt, pause == Pause.FLUSH ? Sequel.STOPS : Sequel.CONTINUES));
          if (pause != Pause.SAVE) {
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
        "%s | %d | %d | %d | %.1f%n",
        way,
        segments,
        segmentBytes / 1_000_000,
        written / 1_000_000,
        (double) (System.nanoTime() - began) / 1e9);
  }

  private static Attempt restored(Sandbox sandbox, Grant.Builder grant) throws Exception {
    Attempt attempt = new Attempt(sandbox, grant.build(), "worker", WriteTurns.AT_ONCE);
    attempt.restore();
    return attempt;
  }

  private Checkpoint save(Attempt attempt, Sequel sequel) throws Exception {
    Checkpoint checkpoint = attempt.save(sequel).get().checkpoint();
    segments += checkpoint.getSegmentsCount();
    segmentBytes += checkpoint.getSegmentsList().stream().mapToLong(ObjectRef::getSize).sum();
    return checkpoint;
  }

  private PipelineTask task() {
    Expr bytes = new Expr.Column(2, Type.BIGINT);
    Grouping grouping =
        new Grouping(
            SkewedClicks.TYPES.subList(0, 2),
            List.of(
                Aggregation.of(Aggregation.Function.COUNT, bytes),
                Aggregation.of(Aggregation.Function.SUM, bytes)),
            false);
    Sink.Spec writer =
        new ExchangeWriter.Spec(
            grouping.stateTypes(),
            new int[] {0},
            BUCKETS,
            grouping.keyColumns(),
            sorts ? grouping.keyColumns() : new int[0]);
    return new PipelineTask(
        new SkewedClicks(), List.of(), new PartialAggregation.Spec(grouping, writer));
  }
}
