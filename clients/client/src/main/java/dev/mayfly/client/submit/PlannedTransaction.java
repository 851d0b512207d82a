package dev.mayfly.client.submit;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A planned job, with what it reads of the catalog and what it changes there.
 *
 * @param graph it ends in a commit stage if any write is staged, though that may be planned later
 * @param uploads the heads that the writes name
 * @param notes what planning has found, for {@link Resumption#origin}
 * @param phase null if it is the whole job
 */
public record PlannedTransaction(
    TaskGraph graph,
    Transaction transaction,
    List<HeadUpload> uploads,
    Map<String, String> notes,
    SubmitRequest.@Nullable Phase phase) {
  public PlannedTransaction(TaskGraph graph, Transaction transaction, List<HeadUpload> uploads) {
    this(graph, transaction, uploads, Map.of(), null);
  }

  /** The same, as one phase of its job. */
  public PlannedTransaction as(SubmitRequest.Phase part) {
    return new PlannedTransaction(graph, transaction, uploads, notes, part);
  }

  /** The same, with more notes. */
  public PlannedTransaction noting(Map<String, String> more) {
    Map<String, String> all = new HashMap<>(notes);
    all.putAll(more);
    return new PlannedTransaction(graph, transaction, uploads, all, phase);
  }

  /** A change of definitions alone, which starts no worker. */
  public static PlannedTransaction ofDefinitions(
      Transaction transaction, List<HeadUpload> uploads) {
    return new PlannedTransaction(new TaskGraph(List.of(), "", List.of()), transaction, uploads);
  }

  /** A job that only reads these entries, and publishes at an output path. */
  public static PlannedTransaction ofQuery(TaskGraph graph, List<Read> reads) {
    return new PlannedTransaction(graph, Transaction.reading(reads), List.of());
  }
}
