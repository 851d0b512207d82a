package dev.mayfly.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CountedTest {
  /** An operator's own version of a default method would otherwise never be called. */
  @Test
  void passesOnEveryMethodOfAnOperator() {
    assertThat(Counted.class.getMethods()).noneMatch(method -> method.isDefault());
  }
}
