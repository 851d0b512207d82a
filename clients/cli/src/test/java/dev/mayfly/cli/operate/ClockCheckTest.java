package dev.mayfly.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.cli.operate.ClockCheck.Lead;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockCheckTest {
  private static final Lead RIGHT = new Lead("a", -10, 10);

  @Test
  void aSkewIsNamed() {
    assertThatThrownBy(() -> ClockCheck.judge(List.of(RIGHT, new Lead("b", 600_010, 600_030))))
        .hasMessageStartingWith("the clock of b is 600 s ahead of that of a");
  }

  @Test
  void aSlowAnswerIsNoSkew() throws IOException {
    assertThat(ClockCheck.judge(List.of(RIGHT, new Lead("b", -10, 20_000)))).contains("agree");
  }
}
