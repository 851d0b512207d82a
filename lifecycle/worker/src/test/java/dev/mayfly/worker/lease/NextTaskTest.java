package dev.mayfly.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.ToWorker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NextTaskTest {
  private final Rig rig = Rig.working(Duration.ofSeconds(20), 1);

  private boolean opensOnHint(long token) {
    rig.actions.removeIf(Action.OpenAhead.class::isInstance);
    rig.receive(ToWorker.newBuilder().setNextTask(NextTask.newBuilder().setToken(token)));
    return !rig.all(Action.OpenAhead.class).isEmpty();
  }

  @Test
  void aHintCountsOnlyWhileItsLeaseIsHeld() {
    assertThat(opensOnHint(2)).isFalse();
    assertThat(opensOnHint(1)).isTrue();
    rig.loseLease(1);
    assertThat(opensOnHint(1)).isFalse();
  }

  @Test
  void aWorkerThatIsHandingOffOpensNothing() {
    assertThat(rig.await(Action.Save.class).last()).isFalse();
    assertThat(rig.await(Action.Save.class).last()).isTrue();
    assertThat(opensOnHint(1)).isFalse();
  }
}
