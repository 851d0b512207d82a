package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.formats.parquet.StoredColumns;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDateTime;
import org.junit.jupiter.api.Test;

/** Parquet columns that are wider than Mayfly's types, and names that a file repeats. */
class WideValuesTest {
  private static MemoryTable table(String columns, String name) throws IOException {
    try (InputStream in = WideValuesTest.class.getResourceAsStream("/parquet/" + name)) {
      return new MemoryTable(columns).with(name, in.readAllBytes());
    }
  }

  @Test
  void aTimestampOfTwelveBytesIsOneCountSince1970() throws IOException {
    assertThat(table("seen TIMESTAMP", "timestamp-of-12-bytes.parquet").rows())
        .containsExactly(
            Row.of(LocalDateTime.parse("2027-01-04T09:15:00")),
            Row.of(LocalDateTime.parse("2027-01-04T23:59:59")),
            Row.of(LocalDateTime.parse("2027-01-05T00:00:01")));
  }

  @Test
  void aDecimalOf76DigitsKeepsRoomBeforeItsPoint() throws IOException {
    MemoryTable table = table("cost DOUBLE", "decimal-of-76-digits.parquet");

    assertThat(StoredColumns.of(table.files().files().getFirst(), table))
        .filteredOn(column -> column.name().equals("cost"))
        .extracting(StoredColumns.Column::type)
        .containsExactly(Type.decimal(38, 18));
  }

  @Test
  void aRepeatedNameIsRefusedOnlyIfTheJobUsesIt() throws IOException {
    var table = new MemoryTable("tag VARCHAR, n INTEGER").with("a.csv", "Tag,tag,n\na,b,7\n");

    assertThat(table.needing(1).rows()).containsExactly(Row.of(7));
    assertThatThrownBy(table.needing(0)::rows).hasMessageContaining("more than one column");
  }
}
