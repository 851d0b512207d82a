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

  /** A query's. */
  public static Transaction reading(List<Read> reads) {
    return new Transaction(reads, List.of(), null);
  }
}
