package dev.mayfly.scheduler.server.workers;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DoorTest {
  private final AtomicInteger turnedAway = new AtomicInteger();

  private static List<EmbeddedChannel> dial(EmbeddedChannel listener, int count) {
    List<EmbeddedChannel> crowd = Stream.generate(EmbeddedChannel::new).limit(count).toList();
    crowd.forEach(listener.pipeline()::fireChannelRead);
    return crowd;
  }

  @Test
  void aCrowdWaitsOutsideUntilTheNetworkThreadsHaveHadATurn() {
    EmbeddedChannel listener =
        new EmbeddedChannel(new Door(1000, Runnable::run, turnedAway::incrementAndGet));
    EmbeddedChannel first = dial(listener, Door.MOST_ENTERING - 1).getFirst();
    assertThat(listener.config().isAutoRead()).isTrue();

    dial(listener, 1);
    assertThat(listener.config().isAutoRead()).isFalse();

    first.advanceTimeBy(1, TimeUnit.SECONDS);
    first.runPendingTasks();
    listener.runPendingTasks();
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void andUntilTheLoopHasHadOne() {
    List<Runnable> loop = new ArrayList<>();
    EmbeddedChannel listener = new EmbeddedChannel(new Door(1000, loop::add, () -> {}));
    EmbeddedChannel first = dial(listener, Door.MOST_ENTERING).getFirst();
    first.advanceTimeBy(1, TimeUnit.SECONDS);
    first.runPendingTasks();
    listener.runPendingTasks();
    assertThat(listener.config().isAutoRead()).isFalse();

    loop.forEach(Runnable::run);
    listener.runPendingTasks();

    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void workersNeverTakeTheLastDescriptors() {
    assertThat(WorkerPort.mostConnections(32, 1 << 20, 32)).isEqualTo(1152);
    assertThat(WorkerPort.mostConnections(10_000, 20_000, 0)).isEqualTo(19_000);
    assertThat(WorkerPort.mostConnections(9000, 20_000, 9000)).isEqualTo(10_000);
  }

  @Test
  void theLimitHoldsThoughNoNetworkThreadHasRun() {
    Door door = new Door(3, Runnable::run, turnedAway::incrementAndGet);
    EmbeddedChannel listener = new EmbeddedChannel(door);
    List<EmbeddedChannel> crowd = dial(listener, 5);
    assertThat(listener.inboundMessages()).containsExactlyElementsOf(crowd.subList(0, 3));
    assertThat(turnedAway).hasValue(2);

    var _ = crowd.getFirst().close();
    assertThat(door.open()).isEqualTo(2);
    dial(listener, 1);
    assertThat(listener.inboundMessages()).hasSize(4);
  }
}
