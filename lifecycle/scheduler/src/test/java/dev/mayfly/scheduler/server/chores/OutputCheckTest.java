package dev.mayfly.scheduler.server.chores;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.server.metrics.MeteredStore;
import dev.mayfly.scheduler.server.metrics.Metrics;
import dev.mayfly.storage.MemoryStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputCheckTest {
  @ParameterizedTest
  @CsvSource({"1, 5, 9", "1, 15000, 260", "5000000, 15000, 160"})
  void findsMissingResizedAndDamagedFilesInFewCalls(long firstToken, int count, int mostCalls)
      throws IOException {
    MemoryStore store = new MemoryStore();
    List<ObjectRef> files = new ArrayList<>();
    for (long token = firstToken; token < firstToken + count; token++) {
      String key = Layout.jobFolder("job") + Layout.attemptFolder(token, "worker") + "0.csv";
      files.add(
          ObjectRef.newBuilder()
              .setKey(key)
              .setSize(2)
              .setCrc32C((int) Hashes.crc32c(new byte[2]))
              .setEtag(store.put(key, new byte[2]))
              .build());
    }
    String missing = files.get(count / 2).getKey();
    String resized = files.getLast().getKey();
    store.delete(List.of(missing));
    store.put(resized, new byte[1]);
    String damaged = files.getFirst().getKey();
    store.put(damaged, new byte[] {0, 1});
    files.set(1, files.get(1).toBuilder().setEtag("of an earlier try with the same bytes").build());
    Metrics metrics = new Metrics();

    assertThat(new OutputCheck(new MeteredStore(store, metrics)).lost(files))
        .containsExactlyInAnyOrder(missing, resized, damaged);
    double calls =
        metrics
            .scrape()
            .lines()
            .filter(line -> line.startsWith("mayfly_storage_calls_seconds_count"))
            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
            .sum();
    assertThat(calls).isBetween(2.0, (double) mostCalls);
  }
}
