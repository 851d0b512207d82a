package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph.Task;
import dev.mayfly.formats.parquet.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large row groups with no index of their pages, which several tasks may share. */
class SharedGroupsTest {
  private static final Schema SCHEMA = Schema.parse("n BIGINT, a VARCHAR, b ARRAY(VARCHAR)");
  private static final int ROWS = 6_000;
  private static final long MB = 1 << 20;

  /** Each row's texts have about as many characters as the function says. */
  private static List<Row> rows(IntUnaryOperator width, Random random) {
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < ROWS; row++) {
      int length = width.applyAsInt(row);
      List<String> list = new ArrayList<>();
      for (int left = random.nextInt(4); left > 0; left--) {
        list.add(text(length, random));
      }
      rows.add(Row.of((long) row, text(length, random), random.nextInt(9) == 0 ? null : list));
    }
    return rows;
  }

  private static String text(int length, Random random) {
    byte[] noise = new byte[length / 2];
    random.nextBytes(noise);
    return random.nextInt(9) == 0 ? null : HexFormat.of().formatHex(noise);
  }

  private static MemoryTable inOneGroup(List<Row> rows) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    BatchWriter writer = ParquetWriter.open(SCHEMA, file, 256 * MB);
    Batch batch = new Batch(SCHEMA.types());
    for (Row row : rows) {
      batch.clear();
      batch.append(row);
      writer.write(batch);
    }
    writer.finish();
    return new MemoryTable(SCHEMA).with("a.parquet", file.toByteArray());
  }

  @Test
  void aPieceFetchesLittleOfWhatLiesAfterIt() throws IOException {
    List<Row> rows = rows(_ -> 1_500, new Random(1));
    MemoryTable table = inOneGroup(rows);
    assertThat(table.rows(0, Math.ceilDiv(table.size(), 4))).isEqualTo(rows.subList(0, ROWS / 4));
    assertThat(table.requestedBytes.get()).isBetween(table.size() / 4, table.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void rowsOfUnevenWidthsAreExactUnderSplitsAndResumes(int seed) throws IOException {
    Random random = new Random(seed);
    // The wide rows come first in some files, so that the guess of a piece's end is too early.
    int wide = seed % 2 == 0 ? 0 : random.nextInt(ROWS / 2);
    List<Row> rows = rows(row -> row >= wide && row < wide + ROWS / 4 ? 4_000 : 40, random);
    MemoryTable table = inOneGroup(rows);
    long cut = random.nextLong(table.size() / 5, table.size() / 2);
    assertThat(table.rowsCutAt(cut)).isEqualTo(rows);
    List<Row> churned = table.rowsUnderChurn(0, cut, 200, random);
    churned.addAll(table.rowsUnderChurn(cut, table.size(), 200, random));
    assertThat(churned).isEqualTo(rows);
  }

  private static TableFiles files(List<Long> sizes) {
    return TableFiles.of(
        IntStream.range(0, sizes.size())
            .mapToObj(file -> new InputFile(file + ".parquet", sizes.get(file), "tag"))
            .toList(),
        TableOptions.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({
    // Files, MB of each, MB of a group, slots; tasks, MB between cuts.
    "100, 48, 48, 110, 100, 48",
    "100, 48, 48, 230, 200, 24",
    "100, 48, 48, 55, 55, 48",
    "2, 512, 512, 64, 8, 128",
    "3, 256, 128, 7, 6, 128",
  })
  void thePlanCutsOnlyWhereThatRepays(
      int files, long fileMb, long groupMb, int slots, int count, long stepMb) {
    List<Long> sizes = IntStream.range(0, files).mapToObj(_ -> fileMb * MB).toList();
    assertThat(files(sizes).evenTasks(slots, () -> groupMb * MB))
        .hasSize(count)
        .allSatisfy(task -> assertThat(task.end() % (stepMb * MB)).isZero());
  }

  @Test
  void footersAreNotAskedForWhereCutsWasteLittle() {
    for (long size : new long[] {8 * MB, 48 * MB}) {
      TableFiles files = files(IntStream.range(0, 100).mapToObj(_ -> size).toList());
      int slots = size > 8 * MB ? 10 : 60;
      assertThat(
              files.evenTasks(
                  slots,
                  () -> {
                    throw new AssertionError("It asked");
                  }))
          .hasSizeLessThanOrEqualTo(slots);
    }
  }

  @Test
  void anyPlanCoversEveryByteOnce() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      List<Long> sizes = random.longs(1 + random.nextInt(9), 1, 300 * MB).boxed().toList();
      int slots = 1 + random.nextInt(40);
      long group = random.nextLong(300 * MB);
      List<Task> tasks = files(sizes).evenTasks(slots, () -> group);
      assertThat(tasks).as("round %d", round).hasSizeBetween(1, slots);
      assertThat(tasks).allSatisfy(task -> assertThat(task.end()).isGreaterThan(task.start()));
      assertThat(tasks.stream().mapToLong(task -> task.end() - task.start()).sum())
          .as("round %d", round)
          .isEqualTo(sizes.stream().mapToLong(size -> size).sum());
    }
  }
}
