package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.hash.Partitioner;
import dev.mayfly.operators.state.Blocks;
import java.io.IOException;
import java.util.List;

/**
 * Puts rows through a writer's and a reader's loops, and drops the result. A scan that aggregates
 * runs those loops only at its end, when the whole job waits for them to be compiled. While it
 * reads, its core has time to spare.
 */
final class Rehearsal {
  /** Few, so that a batch makes blocks of the usual size. */
  private static final int BUCKETS = 2;

  private final Partitioner partitioner;
  private final Blocks codec = new Blocks();
  private final Compactor compactor;
  private final Batch decoded;

  Rehearsal(ExchangeWriter.Spec spec) {
    partitioner = new Partitioner(spec.types(), spec.keys(), BUCKETS);
    compactor = new Compactor(spec, Batch.BYTES);
    decoded = new Batch(spec.types());
  }

  void run(Batch batch) throws IOException {
    partitioner.deal(
        batch,
        0,
        (bucket, rows) -> {
          for (byte[] block : compactor.compact(List.of(codec.encode(rows, bucket)), bucket)) {
            codec.decode(block, decoded);
          }
        });
  }
}
