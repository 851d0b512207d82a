package dev.mayfly.benchmarks.data;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerTest {
  @TempDir Path folder;

  private int check(String output) throws IOException {
    Answer answer = new Answer("1,pro,eu,0.5000\n2,pro,eu,0.2500\n".getBytes(US_ASCII));
    answer.add(
        "1767225600000,1,7,u,10,1\n1767225600001,1,7,u,30,1\n1767312000000,2,7,u,8,1\n"
            .getBytes(US_ASCII));
    return answer.check(
        List.of(Files.writeString(folder.resolve("out.csv"), output.replace(' ', '\n'))));
  }

  @Test
  void acceptsTheRightRowsInAnyOrder() throws IOException {
    assertThat(check("2,20455,1,8,2.0000 1,20454,2,40,20.0000")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,20454,2,40,20.0000",
        "1,20454,2,40,20.0000 1,20454,2,40,20.0000",
        "1,20454,2,40,20.0001 2,20455,1,8,2.0000",
        "1,20454,2,40,20.0000 2,20454,0,0,0"
      })
  void refusesAMissingRepeatedWrongOrExtraRow(String output) {
    assertThatIllegalStateException()
        .isThrownBy(() -> check(output))
        .withMessageContaining("WRONG");
  }
}
