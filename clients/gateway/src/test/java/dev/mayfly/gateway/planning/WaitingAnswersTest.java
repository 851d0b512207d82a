package dev.mayfly.gateway.planning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.gateway.protocol.Content;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingAnswersTest {
  private static final PlanAnswer ROWS =
      new PlanAnswer.Done(Content.ofRows(List.of(), "x".repeat(1000)));

  private final WaitingAnswers answers = new WaitingAnswers(8 * 5000);

  private boolean isKept(String user, String key, PlanAnswer answer) {
    answers.expect(user, key).complete(answer);
    return answers.find(key) != null;
  }

  @Test
  void aUserWhoFetchesNoAnswersHoldsOnlyAShareOfTheMemory() {
    assertThat(IntStream.range(0, 100).filter(at -> isKept("eve", "eve" + at, ROWS)))
        .containsExactly(0, 1);
    assertThat(isKept("ana", "ana", ROWS)).isTrue();
    assertThat(isKept("eve", "write", new PlanAnswer.Started("job", "INSERT", false))).isTrue();

    answers.taken("eve0", answers.find("eve0"));

    assertThat(isKept("eve", "next", ROWS)).isTrue();
  }
}
