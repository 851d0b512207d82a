package dev.mayfly.scheduler.server.workers;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  @Test
  void theNewestGoesFirstAndADialThatWasGivenUpCostsNothing() throws InterruptedException {
    BlockingQueue<String> done = new LinkedBlockingQueue<>();
    Semaphore busy = new Semaphore(0);
    try (Handshakes handshakes = new Handshakes(1)) {
      handshakes.queue(
          new EmbeddedChannel(),
          () -> {
            done.add("begun");
            busy.acquireUninterruptibly();
          });
      assertThat(done.take()).isEqualTo("begun");
      EmbeddedChannel givenUp = new EmbeddedChannel();
      handshakes.queue(new EmbeddedChannel(), () -> done.add("oldest"));
      handshakes.queue(givenUp, () -> done.add("given up"));
      handshakes.queue(new EmbeddedChannel(), () -> done.add("newest"));
      var _ = givenUp.close();
      busy.release();

      assertThat(List.of(done.take(), done.take())).containsExactly("newest", "oldest");
    }
  }
}
