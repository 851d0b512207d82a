package dev.mayfly.benchmarks.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.MemoryStore;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DatasetTest {
  @Test
  void aKeptDatasetHasAFreshOnesAnswerAndIsWrittenOnce() throws IOException {
    int[] rows = {100, 250};
    Dataset fresh = Dataset.generate(new MemoryStore(), 7, 20, rows);
    MemoryStore store = new MemoryStore();
    String billing = Dataset.kept(store, 7, 20, rows).billing() + "part-00000.csv";
    store.put(billing, new byte[0]);

    Dataset again = Dataset.kept(store, 7, 20, rows);

    assertThat(store.get(billing)).isEmpty();
    assertThat(again.bytes()).isEqualTo(fresh.bytes());
    assertThat(again.answer()).usingRecursiveComparison().isEqualTo(fresh.answer());
  }
}
