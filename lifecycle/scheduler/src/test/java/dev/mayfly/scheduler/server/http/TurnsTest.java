package dev.mayfly.scheduler.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TurnsTest {
  private final Turns<String> turns = new Turns<>();

  @Test
  void callsWithOneKeyKeepTheirOrderAndHoldUpNoOthers() throws InterruptedException {
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    List<Integer> order = new CopyOnWriteArrayList<>();
    List<Thread> callers = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      int number = i;
      Thread caller =
          Thread.ofPlatform()
              .start(
                  () -> turns.take("key", () -> (number > 0 || gate.join()) && order.add(number)));
      callers.add(caller);
      while (caller.getState() == Thread.State.RUNNABLE) {
        Thread.sleep(1);
      }
    }
    assertThat(turns.take("another", () -> "done")).isEqualTo("done");
    assertThat(order).isEmpty();
    gate.complete(true);
    for (Thread caller : callers) {
      caller.join();
    }
    assertThat(order).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void aCallThatThrowsEndsItsTurn() {
    assertThatThrownBy(() -> turns.take("key", () -> List.of().getFirst()))
        .isInstanceOf(RuntimeException.class);
    assertThat(turns.take("key", () -> "done")).isEqualTo("done");
  }
}
