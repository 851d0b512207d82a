package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.InputFile;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A path may have two folders for one column. */
class RepeatedFoldersTest {
  @Test
  void theInnerOneCountsIfTheLocationSpellsTheOuter() {
    assertThat(dayOf("copy/day=1", "copy/day=1/t/day=2")).isEqualTo(2);
    assertThat(dayOf("copy/day=1/*/day=*", "copy/day=1/t/day=2")).isEqualTo(2);
    assertThat(dayOf("copy", "copy/day=2/t/day=2")).isEqualTo(2);
  }

  @Test
  void otherwiseTheyMustAgree() {
    for (String location : List.of("copy", "copy/day=1*", "c*/day=1")) {
      assertThatThrownBy(() -> dayOf(location, "copy/day=1/t/day=2"))
          .hasMessageContaining("gives the column day two values");
    }
  }

  private static long dayOf(String location, String folder) {
    var format =
        new TableFormat(location, Schema.parse("day BIGINT"), new int[] {0}, TableOptions.DEFAULT);
    Batch row = format.newBatch();
    FolderColumns.of(new InputFile(folder + "/a.csv", 1, ""), format).append(0, row.column(0));
    return row.column(0).getLong(0);
  }
}
