package dev.mayfly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A training run that fails half way leaves the rest of a command out of its cache, unnoticed. */
final class CommandTrainingTest {
  @Test
  void everyStatementIsSubmitted() throws Exception {
    assertThat(CommandTraining.run(true))
        .containsPattern("(job job is accepted.*\\R){5}")
        .doesNotContain("mayfly:");
  }
}
