package dev.mayfly.formats.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table is listed exactly, whatever its keys are like, and without holding them all. */
class SurveyTest {
  private static final int FILES = 6000;
  private static final List<String> ODD_LETTERS =
      List.of(
          "a", "b", "/", " ", "~", "\u007f", "é", "\ud7ff", "\uffff", "😀", "😁", "\udbff\udfff");

  private final MemoryLister store = new MemoryLister(200);

  private void fill(String style) {
    Random random = new Random(1);
    for (int i = 0; i < FILES; i++) {
      String name =
          switch (style) {
            case "hours" ->
                "2027/01/04/%02d/clicks-1-2027-01-04-%1$02d-%03d-%x.gz"
                    .formatted(i / 250, i % 250, random.nextLong());
            case "unpadded" -> "part-" + i;
            case "random" -> new UUID(random.nextLong(), random.nextLong()) + ".parquet";
            default ->
                random
                    .ints(1 + random.nextInt(6), 0, ODD_LETTERS.size())
                    .mapToObj(ODD_LETTERS::get)
                    .collect(Collectors.joining());
          };
      store.add("t/" + name, 1 + random.nextInt(100));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"hours", "unpadded", "random", "odd"})
  void piecesHaveEachKeyOnceAndNoneHasMost(String style) throws IOException {
    fill(style);
    List<KeyRange> pieces =
        new RangeDivider(store).divide(List.of(new KeyRange("t/", "", null)), 16);
    List<List<String>> keys =
        pieces.stream()
            .map(piece -> store.files.keySet().stream().filter(piece::contains).toList())
            .toList();
    assertThat(keys.stream().flatMap(List::stream).toList())
        .isEqualTo(List.copyOf(store.files.keySet()));
    assertThat(keys).map(List::size).allMatch(size -> size < FILES / 8);
    assertThat(store.requests.get()).isLessThan(4 * pieces.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"hours", "unpadded", "random", "odd"})
  void runsStandForExactlyTheFiles(String style) throws IOException {
    fill(style);
    List<InputFile> entries = store.surveyed();
    assertThat(FileRuns.spellOut(entries, _ -> true, store))
        .isEqualTo(List.copyOf(store.files.values()));
    assertThat(FileDigest.of(entries)).isEqualTo(FileDigest.of(store.files.values()));
    assertThat(entries.size()).isLessThan(style.equals("odd") ? FILES : FILES / 20);
  }

  @Test
  void filesThatArriveLaterAreLeftOut() throws IOException {
    fill("unpadded");
    List<InputFile> planned = List.copyOf(store.files.values());
    List<InputFile> entries = store.surveyed();
    planned.forEach(file -> store.add(file.key() + "-late", 5));
    assertThat(FileRuns.spellOut(entries, _ -> true, store)).isEqualTo(planned);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "resized", "rewritten"})
  void aFileThatChangesIsNoticed(String change) throws IOException {
    fill("unpadded");
    List<InputFile> entries = store.surveyed();
    InputFile old = Objects.requireNonNull(store.files.remove("t/part-1055"));
    switch (change) {
      case "resized" -> store.add(old.key(), old.size() + 1);
      case "rewritten" -> store.files.put(old.key(), new InputFile(old.key(), old.size(), "other"));
      default -> {}
    }
    assertThatThrownBy(() -> FileRuns.spellOut(entries, _ -> true, store))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("the file after t/part-1054 has changed or been deleted");
  }
}
