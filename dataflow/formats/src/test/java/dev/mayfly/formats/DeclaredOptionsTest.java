package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each option does what it says or is refused, and plain spellings need none. */
class DeclaredOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void commentsAreSkippedWhereverAFileIsCut(String end) throws IOException {
    String text =
        """
        #Version: 1
        #Fields: "a
        name,n
        a,1
        #x,9
        "b
        #kept",2
        #open,"
        c#,3
        "#d",4
        #last\
        """;
    var table = new MemoryTable("name VARCHAR, n INTEGER", "comment", "#");
    table.with("a.csv", text.replace("\n", end));

    for (long cut = 0; cut <= table.size(); cut++) {
      assertThat(table.rowsCutAt(cut))
          .containsExactly(
              Row.of("a", 1), Row.of("b" + end + "#kept", 2), Row.of("c#", 3), Row.of("#d", 4));
    }
  }

  @Test
  void anEscapeNeedsQuotes() {
    assertThatThrownBy(() -> TableOptions.parse(Map.of("quote", "none", "escape", "\\")))
        .hasMessageContaining("escape has no effect");
  }

  @ParameterizedTest
  @CsvSource({"skip_rows, 1, a.jsonl", "max_bad_records, 5, a.parquet", "HEADER, false, a.parquet"})
  void anOptionMustSuitSomeFile(String name, String value, String key) {
    var file = new InputFile(key, 1, "etag");

    assertThatThrownBy(() -> IdleOptions.refuse(Map.of(name, value), List.of(file)))
        .hasMessageContainingAll("has no effect", key);
    IdleOptions.refuse(Map.of(name, value), List.of(file, new InputFile("b.csv", 1, "etag")));
  }

  @ParameterizedTest
  @CsvSource({
    "5%back, 5%back",
    "10%cashback, 10%cashback",
    "5%-%20, 5%-%20",
    "a%3A%C3%A9+, a:é+",
    "%EF%BF%BD, \ufffd"
  })
  void aFolderIsDecodedOnlyIfItWasEncoded(String folder, String value) throws IOException {
    var table = new MemoryTable("offer VARCHAR, n INTEGER");

    assertThat(table.with("offer=" + folder + "/a.csv", "n\n1\n").rows())
        .containsExactly(Row.of(value, 1));
  }

  @Test
  void aNanMayHaveASign() throws IOException {
    assertThat(new MemoryTable("x DOUBLE").with("a.csv", "x\n-nan\n").rows())
        .containsExactly(Row.of(Double.NaN));
  }
}
