package dev.mayfly.operators.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlocksTest {
  private static final Place HERE = new Place("key", 20);
  private static final Schema SCHEMA = Schema.parse("n BIGINT, s VARCHAR, d DECIMAL(38,0)");
  private static final List<Row> ROWS =
      List.of(
          Row.of(Long.MIN_VALUE, "", new BigDecimal("-" + "9".repeat(38))),
          Row.of(null, null, null),
          Row.of(Long.MAX_VALUE, "😀", new BigDecimal(BigInteger.ONE.shiftLeft(63))));

  private static byte[] block() {
    Batch batch = new Batch(SCHEMA.types());
    ROWS.forEach(batch::append);
    return new Blocks().encode(batch, 7);
  }

  private static byte[] stored(byte[] block, Place place) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ObjectWriter out =
        new ObjectWriter() {
          @Override
          public String key() {
            return place.key();
          }

          @Override
          public void write(int value) {
            bytes.write(value);
          }

          @Override
          public void write(byte[] more, int offset, int length) {
            bytes.write(more, offset, length);
          }

          @Override
          public StoredObject finish(long rows) {
            return new StoredObject(key(), bytes.size(), 0, rows);
          }
        };
    Blocks.write(out, place.offset(), List.of(block));
    return bytes.toByteArray();
  }

  private static byte[] read(byte[] stored, Place place) throws IOException {
    return Blocks.read(new ByteArrayInputStream(stored), stored.length, place);
  }

  private static void checkRows(byte[] block) {
    Batch decoded = new Batch(SCHEMA.types());
    new Blocks().decode(block, decoded);
    assertThat(IntStream.range(0, decoded.size()).mapToObj(row -> decoded.row(SCHEMA, row)))
        .isEqualTo(ROWS);
    assertThat(Blocks.bucket(block)).isEqualTo(7);
  }

  @Test
  void extremeValuesSurvive() throws IOException {
    byte[] block = read(stored(block(), HERE), HERE);
    checkRows(block);
    assertThat(block).isEqualTo(block());
  }

  @Test
  void textsAreCompressedOnlyWhereThatSavesBytes() throws IOException {
    Random random = new Random(1);
    Schema schema = Schema.parse("n BIGINT, url VARCHAR, rare VARCHAR, kind VARCHAR");
    for (int count : List.of(0, 1, 7, 9, 300, Batch.ROWS)) {
      List<Row> rows =
          IntStream.range(0, count)
              .mapToObj(
                  row ->
                      Row.of(
                          row % 5 == 0 ? null : random.nextLong(100),
                          "https://example.com/" + random.nextInt() + "?from=a-long-campaign-é",
                          row % 11 == 10 ? "x".repeat(row) : null,
                          "kind " + row % 3))
              .toList();
      Batch batch = new Batch(schema.types());
      rows.forEach(batch::append);
      byte[] plain = new Blocks().encode(batch, 4095);
      byte[] squeezed = Blocks.squeeze(plain);
      byte[] read =
          Blocks.read(new ByteArrayInputStream(stored(squeezed, HERE)), squeezed.length, HERE);
      new Blocks().decode(read, batch);

      assertThat(IntStream.range(0, batch.size()).mapToObj(row -> batch.row(schema, row)))
          .isEqualTo(rows);
      assertThat(Blocks.bucket(read)).isEqualTo(4095);
      assertThat(squeezed.length < plain.length / 3).as("%s rows", count).isEqualTo(count >= 300);
    }
  }

  @Test
  void fewDifferentTextsAreStoredOnce() {
    Schema schema = Schema.parse("s VARCHAR");
    for (int kinds : List.of(1, 256, 257)) {
      List<Row> rows =
          IntStream.range(0, Batch.ROWS)
              .map(row -> row % kinds)
              .mapToObj(kind -> Row.of(kind == 1 ? null : "a region's name, " + kind))
              .toList();
      Batch batch = new Batch(schema.types());
      rows.forEach(batch::append);
      byte[] block = new Blocks().encode(batch, 0);
      new Blocks().decode(block, batch);
      assertThat(IntStream.range(0, batch.size()).mapToObj(row -> batch.row(schema, row)))
          .isEqualTo(rows);
      assertThat(block.length < 4 * Batch.ROWS).isEqualTo(kinds <= 256);
    }
  }

  @Test
  void aStartThatAllTextsShareIsStoredOnce() {
    Schema schema = Schema.parse("s VARCHAR");
    Random random = new Random(1);
    for (int length = 0; length < 300; length++) {
      // The two letters differ in their second byte, so the shared start ends inside one.
      String start = "a".repeat(length);
      List<Row> rows =
          IntStream.range(0, 200)
              .mapToObj(row -> (row % 2 == 0 ? "é" : "è") + row + "b".repeat(random.nextInt(60)))
              .map(rest -> Row.of(start + rest))
              .toList();
      Batch batch = new Batch(schema.types());
      rows.forEach(batch::append);
      byte[] block = new Blocks().encode(batch, 0);
      Batch decoded = batch.emptyCopy();
      new Blocks().decode(block, decoded);
      assertThat(IntStream.range(0, decoded.size()).mapToObj(row -> decoded.row(schema, row)))
          .isEqualTo(rows);
      assertThat(block.length).isLessThan(200 * (45 + Math.max(0, length - 255)));
    }
  }

  @Test
  void everyFlippedBitLosesTheObject() throws IOException {
    for (int bit = 0; bit < 8 * block().length; bit++) {
      byte[] damaged = stored(block(), HERE);
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> read(damaged, HERE)).isInstanceOf(LostObjectException.class);
    }
  }

  @Test
  void aBlockFromAnotherPlaceLosesTheObject() throws IOException {
    for (byte[] stray :
        List.of(
            stored(block(), new Place("other", HERE.offset())),
            stored(block(), new Place(HERE.key(), 0)),
            block())) {
      assertThatThrownBy(() -> read(stray, HERE)).isInstanceOf(LostObjectException.class);
    }
  }

  private static int bytesOf(long[] values) {
    Batch batch = new Batch(List.of(Type.BIGINT));
    Arrays.stream(values).forEach(value -> batch.append(Row.of(value)));
    byte[] block = new Blocks().encode(batch, 0);
    new Blocks().decode(block, batch);
    assertThat(Arrays.copyOf(batch.column(0).longs(), batch.size())).isEqualTo(values);
    return block.length;
  }

  @Test
  void sortedValuesTakeTheBitsOfTheirSteps() {
    long[] ids = new Random(1).longs(Batch.ROWS, 1L << 40, (1L << 40) + 100_000).sorted().toArray();
    assertThat(bytesOf(ids)).isLessThan(Batch.ROWS * 11 / 8);
  }

  @Test
  void aFewLargeValuesDoNotWidenTheOthers() {
    long[] counts = new Random(1).longs(Batch.ROWS, 0, 4).toArray();
    counts[5] = Long.MAX_VALUE;
    counts[1000] = 1 << 20;
    assertThat(bytesOf(counts)).isLessThan(Batch.ROWS / 2);
  }

  @Test
  void valuesOfMixedWidthsSurviveInAnyOrder() {
    Random random = new Random(1);
    for (int round = 0; round < 3000; round++) {
      int[] shifts = random.ints(1 + random.nextInt(5), 0, Long.SIZE).toArray();
      long[] values = new long[random.nextInt(random.nextBoolean() ? 70 : 3000)];
      long base = random.nextLong();
      boolean walks = random.nextBoolean();
      for (int row = 0; row < values.length; row++) {
        long distance =
            random.nextLong() >>> shifts[random.nextInt(1 + random.nextInt(shifts.length))];
        values[row] = base + (walks && random.nextInt(9) == 0 ? -distance : distance);
        base = walks ? values[row] : base;
      }
      assertThat(bytesOf(values)).as("round %d", round).isLessThan(100 + 10 * values.length);
    }
  }

  @Test
  void valuesOfEveryWidthSurvive() {
    Random random = new Random(1);
    for (int width = 1; width <= Long.SIZE; width++) {
      long[] values = random.longs(1 + random.nextInt(200)).toArray();
      Batch batch = new Batch(List.of(Type.BIGINT, Type.BIGINT));
      for (int row = 0; row < values.length; row++) {
        values[row] = (values[row] >>> (Long.SIZE - width)) - 5;
        batch.append(Row.of(values[row], (long) row));
      }
      Batch decoded = batch.emptyCopy();
      new Blocks().decode(new Blocks().encode(batch, 0), decoded);
      assertThat(decoded.column(0).longs()).as("width %d", width).startsWith(values);
      assertThat(decoded.column(1).getLong(values.length - 1)).isEqualTo(values.length - 1);
    }
  }
}
