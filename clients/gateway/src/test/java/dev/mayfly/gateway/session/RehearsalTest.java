package dev.mayfly.gateway.session;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void everyStatementIsPlannedWithoutAnError() {
    try (ExecutorService planner = Executors.newSingleThreadExecutor()) {
      assertThatCode(() -> Rehearsal.run(planner)).doesNotThrowAnyException();
    }
  }
}
