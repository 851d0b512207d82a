package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableFilesTest {
  private static TableFiles of(long size, String... keys) {
    return TableFiles.of(
        Arrays.stream(keys).map(key -> new InputFile(key, size, "e")).toList(),
        TableOptions.DEFAULT);
  }

  @Test
  void aTaskNamesTheFilesThatASplitMustLeaveWhole() {
    List<InputFile> files =
        List.of(
            new InputFile("1.csv.gz", 1_000_000, "e"),
            new InputFile("2.csv", 1_000_000, "e"),
            new InputFile("3.jsonl.zst", 500_000, "e"));
    List<Task> tasks = TableFiles.of(files, TableOptions.parse(Map.of())).evenTasks(1);
    assertThat(tasks.getFirst().uncut()).containsExactly(0L, 1_000_000L, 2_000_000L, 2_500_000L);
    TableOptions latin = TableOptions.parse(Map.of("encoding", "ISO-8859-1"));
    assertThat(TableFiles.of(files.subList(1, 2), latin).evenTasks(4))
        .singleElement()
        .satisfies(task -> assertThat(task.uncut()).containsExactly(0L, 1_000_000L));
  }

  @Test
  void aHugeTableJoinsItsSpansButLeavesNoCompressedFileOpenToACut() {
    long size = 10_000;
    String[] keys =
        IntStream.range(0, 300_000).mapToObj(file -> file + ".csv.gz").toArray(String[]::new);
    for (Task task : of(size, keys).evenTasks(3000)) {
      List<Long> bounds = task.uncut();
      assertThat(bounds).hasSizeBetween(40, 66).startsWith(0L);
      assertThat(bounds).endsWith(task.end() - size, task.end());
      for (int end = 1; end + 1 < bounds.size(); end += 2) {
        assertThat(bounds.get(end)).isEqualTo(bounds.get(end + 1));
        assertThat(bounds.get(end) % size).isZero();
      }
    }
  }

  @Test
  void aMendedFileMovesNoCutInTheOthers() {
    List<InputFile> files = new ArrayList<>(of(1_000_000, "a.csv", "b.csv", "c.csv").files());
    List<Task> before = TableFiles.of(files, TableOptions.DEFAULT).evenTasks(7);
    files.set(0, new InputFile("a.csv", 999_980, "mended"));
    assertThat(TableFiles.of(files, TableOptions.DEFAULT).evenTasks(7).subList(3, 7))
        .usingRecursiveComparison()
        .isEqualTo(before.subList(3, 7));
  }

  @Test
  void anUnknownExtensionIsNamed() {
    assertThatThrownBy(() -> of(5, "in/a.csv", "in/notes.txt"))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("in/notes.txt");
  }

  @Test
  void largeFilesAreSplitUnlessCompressed() {
    assertThat(of(100L << 30, "a.csv").tasks(1 << 30)).hasSize(100);
    assertThat(of(100L << 30, "a.csv.gz").tasks(1 << 30)).hasSize(1);
  }

  @Test
  void parquetIsCutIntoLargePiecesUnlessTheWholeTableIsSmall() {
    assertThat(of(256 << 20, "a.parquet").tasks(1 << 20)).hasSize(16);
    assertThat(of(8 << 20, "a.parquet").tasks(1 << 20)).hasSize(8);
    assertThat(of(100 << 10, "a.parquet").tasks(1 << 10)).hasSize(1);
  }

  @Test
  void tasksAreEvenAcrossFilesAndALongCompressedFileHasItsOwn() {
    List<InputFile> plain =
        IntStream.range(0, 7)
            .mapToObj(file -> new InputFile(file + ".csv", 3 << 20, "tag"))
            .toList();
    assertThat(TableFiles.of(plain, TableOptions.parse(Map.of())).evenTasks(3))
        .extracting(task -> task.end() - task.start())
        .containsExactly(7L << 20, 7L << 20, 7L << 20);

    List<InputFile> mixed =
        List.of(
            new InputFile("a.csv.gz", 1 << 20, "tag"),
            new InputFile("b.csv.gz", 50 << 20, "tag"),
            new InputFile("c.csv.gz", 2 << 20, "tag"));
    assertThat(TableFiles.of(mixed, TableOptions.parse(Map.of())).evenTasks(3))
        .extracting(Task::end)
        .containsExactly(1L << 20, 50L << 20, 2L << 20);
  }

  @Test
  void aTableOfEmptyFilesHasOneTaskAndNoRows() throws IOException {
    MemoryTable table = new MemoryTable("a INTEGER").with("a.csv", "");
    assertThat(table.files().tasks(100)).hasSize(1);
    assertThat(table.rows(table.files().taskPerFile())).isEmpty();
  }

  @Test
  void thousandsOfTinyFilesArePackedAndFetchedAhead() throws IOException {
    MemoryTable table = new MemoryTable("a INTEGER");
    List<Row> expected = new ArrayList<>();
    for (int file = 0; file < 5000; file++) {
      table.with("logs/2027-01-04/part-%05d.csv".formatted(file), "a\n" + file);
      expected.add(Row.of(file));
    }
    List<Task> tasks = table.files().tasks(16 << 20);
    assertThat(tasks).hasSize(10);
    assertThat(tasks.getFirst().payload()).hasSizeLessThan(16_000);
    assertThat(table.rows(tasks)).isEqualTo(expected);

    Semaphore requests = new Semaphore(0);
    FileSource source =
        (file, offset, length) -> {
          requests.release();
          return table.read(file, offset, length);
        };
    try (Scan scan = table.format().open(source, tasks.getFirst().payload(), 0, 1000, null)) {
      scan.next(1);
      assertThat(requests.tryAcquire(17, 30, TimeUnit.SECONDS)).isTrue();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
