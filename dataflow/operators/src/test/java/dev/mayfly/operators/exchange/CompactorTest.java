package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.operators.state.Blocks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactorTest {
  private static final Schema SCHEMA = Schema.parse("plan VARCHAR, account VARCHAR, day BIGINT");

  private final Blocks codec = new Blocks();

  @Test
  void aTextKeyIsStoredOnceForAllItsDays() {
    Random random = new Random(1);
    List<Row> rows = new ArrayList<>();
    for (int account = 0; account < 2000; account++) {
      String key = account == 0 ? null : account == 1 ? "" : Long.toHexString(random.nextLong());
      for (long day = 0; day < 7; day++) {
        rows.add(Row.of(day % 2 == 0 ? "free" : "paid", key, day));
      }
    }
    Collections.shuffle(rows, random);
    List<byte[]> blocks = new ArrayList<>();
    for (int from = 0; from < rows.size(); from += 1000) {
      Batch batch = new Batch(SCHEMA.types());
      rows.subList(from, from + 1000).forEach(batch::append);
      blocks.add(codec.encode(batch, 3));
    }

    List<byte[]> compacted =
        new Compactor(SCHEMA.types(), new int[] {0, 1, 2}, 64 << 20).compact(blocks, 3);

    assertThat(compacted.stream().flatMap(block -> decoded(block).stream()).toList())
        .hasSameSizeAs(rows)
        .matches(all -> all.stream().collect(Collectors.toSet()).containsAll(rows));
    assertThat(bytes(compacted)).isLessThan(bytes(blocks) / 4);
  }

  private List<Row> decoded(byte[] block) {
    Batch batch = new Batch(SCHEMA.types());
    codec.decode(block, batch);
    return IntStream.range(0, batch.size()).mapToObj(row -> batch.row(SCHEMA, row)).toList();
  }

  private static int bytes(List<byte[]> blocks) {
    return blocks.stream().mapToInt(block -> block.length).sum();
  }
}
