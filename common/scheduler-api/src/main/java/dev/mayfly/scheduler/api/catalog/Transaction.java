package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a job reads of the catalog, and what it changes there. A job with writes has no output path.
 *
 * @param writes they apply in order, and all of them or none
 * @param key only for a transaction with writes
 */
public record Transaction(List<Read> reads, List<Write> writes, @Nullable CommitKey key) {
  public static final int MOST_READS = 4096;
  public static final int MOST_WRITES = 1000;
  private static final String CREATED = "-";

  /** A query's. */
  public static Transaction reading(List<Read> reads) {
    return new Transaction(reads, List.of(), null);
  }

  /** What a write calls the entry that an earlier one creates, while the job has no id. */
  public static String idOfWrite(int place) {
    return CREATED + place;
  }

  /** The same, with the ids that those entries get. */
  public Transaction asMadeBy(String job) {
    return new Transaction(
        reads,
        writes.stream()
            .map(
                write ->
                    write.id() != null && write.id().startsWith(CREATED)
                        ? write.of(write.name(), job + write.id(), write.version())
                        : write)
            .toList(),
        key);
  }
}
