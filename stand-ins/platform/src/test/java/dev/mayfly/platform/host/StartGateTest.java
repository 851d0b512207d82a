package dev.mayfly.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.link.SelectorLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StartGateTest {
  @Test
  void aTurnThatEndsTwiceLetsInOneMore() throws Exception {
    try (SelectorLoop loop = new SelectorLoop("test")) {
      StartGate gate = new StartGate(loop, 2);
      List<Runnable> started = new ArrayList<>();
      CompletableFuture<List<Integer>> counts =
          loop.call(
              () -> {
                for (int i = 0; i < 5; i++) {
                  gate.enter(started::add);
                }
                int atFirst = started.size();
                started.getFirst().run();
                started.getFirst().run();
                return List.of(atFirst, started.size());
              });
      assertThat(counts.get()).containsExactly(2, 3);
    }
  }

  @Test
  void aProcessThatHangsLosesItsTurn() {
    try (SelectorLoop loop = new SelectorLoop("test")) {
      StartGate gate = new StartGate(loop, 1);
      CompletableFuture<Runnable> second = new CompletableFuture<>();
      loop.execute(() -> gate.enter(_ -> {}));
      loop.execute(() -> gate.enter(second::complete));
      assertThat(second).succeedsWithin(30, TimeUnit.SECONDS);
    }
  }
}
