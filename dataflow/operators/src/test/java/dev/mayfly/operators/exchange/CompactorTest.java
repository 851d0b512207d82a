package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.operators.hash.Partitioner;
import dev.mayfly.operators.state.Blocks;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompactorTest {
  private static final Schema SCHEMA = Schema.parse("plan VARCHAR, account VARCHAR, day BIGINT");
  private static final List<String> TYPES =
      List.of("BIGINT", "BIGINT", "BIGINT", "BIGINT", "VARCHAR", "DOUBLE", "DECIMAL(38,0)");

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
        new Compactor(spec(SCHEMA, new int[] {1}, 3, 256), 64 << 20).compact(blocks, 3);

    assertThat(compacted.stream().flatMap(block -> decoded(SCHEMA, block).stream()).toList())
        .hasSameSizeAs(rows)
        .matches(all -> all.stream().collect(Collectors.toSet()).containsAll(rows));
    assertThat(bytes(compacted)).isLessThan(bytes(blocks) / 4);
  }

  @Test
  void denseKeysTakeFewBitsAndASumNoMoreThanItsSpread() throws IOException {
    Random random = new Random(2);
    Schema schema = Schema.parse("account BIGINT, day BIGINT, clicks BIGINT, bytes BIGINT");
    Batch groups = new Batch(schema.types());
    for (long key = 0; key < 7 * 200_000; key += random.nextInt(1, 5)) {
      long clicks = random.nextInt(4) == 0 ? random.nextInt(1000) + 1 : 1;
      groups.append(Row.of(key / 7, 20_454 + key % 7, clicks, 5000 * clicks + random.nextInt(256)));
    }

    List<byte[]> blocks = exchange(groups, spec(schema, new int[] {0}, 2, 256));

    // The key has 2 bits of information, the count 3.3 and the sum 8.
    assertThat(8.0 * bytes(blocks) / groups.size()).isLessThan(21);
  }

  @Test
  void anyGroupsComeBackAsTheyWere() throws IOException {
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      int keys = random.nextInt(1, 5);
      List<String> columns = new ArrayList<>();
      List<Supplier<Object>> makers = new ArrayList<>();
      for (int width = keys + random.nextInt(4); makers.size() < width; ) {
        String type = TYPES.get(random.nextInt(TYPES.size()));
        columns.add("c" + makers.size() + " " + type);
        makers.add(maker(type, random));
      }
      Schema schema = Schema.parse(String.join(", ", columns));
      Batch groups = new Batch(schema.types());
      List<Row> rows = new ArrayList<>();
      for (int count = 1 << random.nextInt(14); count > 0; count--) {
        rows.add(Row.of(makers.stream().map(Supplier::get).toArray()));
        groups.append(rows.getLast());
      }
      int[] dealtBy = random.ints(0, keys).distinct().limit(random.nextInt(keys) + 1).toArray();
      int buckets = new int[] {2, 256, 256, 300, 4096}[random.nextInt(5)];

      List<byte[]> blocks = exchange(groups, spec(schema, dealtBy, keys, buckets));

      assertThat(tally(blocks.stream().flatMap(block -> decoded(schema, block).stream())))
          .as("seed %d", seed)
          .isEqualTo(tally(rows.stream()));
    }
  }

  @Test
  void aKeyThatIsNamedTwiceComesBackAsItWas() throws IOException {
    Schema schema = Schema.parse("account BIGINT, day BIGINT");
    List<Row> rows = LongStream.range(0, 5000).mapToObj(n -> Row.of(37 * n, n % 3)).toList();
    Batch batch = new Batch(schema.types());
    rows.forEach(batch::append);
    for (int[] keys : new int[][] {{0, 0}, {0, 1, 0}, {1, 0, 0}}) {
      var spec = new ExchangeWriter.Spec(schema.types(), keys, 256, new int[0], keys);
      assertThat(tally(exchange(batch, spec).stream().flatMap(b -> decoded(schema, b).stream())))
          .isEqualTo(tally(rows.stream()));
    }
  }

  /** Values of any width around any base, perhaps with outliers and nulls. */
  private static Supplier<Object> maker(String type, Random random) {
    long base = new long[] {0, 1, -300, Long.MIN_VALUE, random.nextLong()}[random.nextInt(5)];
    int bits = new int[] {0, 1, 3, 9, 20, 34, 39, 40, 63, 64}[random.nextInt(10)];
    boolean skewed = random.nextBoolean();
    boolean nullable = random.nextInt(4) == 0;
    return () -> {
      int own = skewed ? random.nextInt(bits + 1) : bits;
      long value = base + (own == 0 ? 0 : random.nextLong() >>> -own);
      if (nullable && random.nextInt(8) == 0) {
        return null;
      }
      return switch (type) {
        case "VARCHAR" -> Long.toString(value);
        case "DOUBLE" -> (double) value;
        case "BIGINT" -> (Object) value;
        default ->
            BigDecimal.valueOf(value)
                .multiply(BigDecimal.valueOf(random.nextInt(500) == 0 ? 999 : 1));
      };
    };
  }

  private static Map<Row, Long> tally(Stream<Row> rows) {
    return rows.collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static ExchangeWriter.Spec spec(Schema schema, int[] dealtBy, int keys, int buckets) {
    int[] all = IntStream.range(0, keys).toArray();
    return new ExchangeWriter.Spec(schema.types(), dealtBy, buckets, all, all);
  }

  private List<byte[]> exchange(Batch groups, ExchangeWriter.Spec spec) throws IOException {
    Map<Integer, List<byte[]>> dealt = new TreeMap<>();
    new Partitioner(spec.types(), spec.keys(), spec.buckets())
        .deal(
            groups,
            0,
            (bucket, rows) ->
                dealt
                    .computeIfAbsent(bucket, _ -> new ArrayList<>())
                    .add(codec.encode(rows, bucket)));
    Compactor compactor = new Compactor(spec, 64 << 20);
    List<byte[]> blocks = new ArrayList<>();
    dealt.forEach((bucket, own) -> blocks.addAll(compactor.compact(own, bucket)));
    return blocks;
  }

  private List<Row> decoded(Schema schema, byte[] block) {
    Batch batch = new Batch(schema.types());
    codec.decode(block, batch);
    return IntStream.range(0, batch.size()).mapToObj(row -> batch.row(schema, row)).toList();
  }

  private static int bytes(List<byte[]> blocks) {
    return blocks.stream().mapToInt(block -> block.length).sum();
  }
}
