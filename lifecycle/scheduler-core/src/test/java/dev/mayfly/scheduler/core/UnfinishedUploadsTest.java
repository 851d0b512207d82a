package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.protocol.Layout;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UnfinishedUploadsTest {
  private final Rig rig = new Rig(4);

  @Test
  void theyGoOnceTheirAttemptOrTheirJobHasEnded() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker failing = rig.dial();
    beginUpload(failing);
    failing.fail(Failure.Cause.STORAGE, "");
    rig.passSeconds(10);
    ScriptedWorker next = rig.nextAttempt("host");
    String live = beginUpload(next);
    next.positionsPerBeat = 1;

    rig.pass(Duration.ofSeconds(125));
    assertThat(rig.uploads).containsExactly(live);

    next.finish();
    rig.pass(Duration.ofSeconds(3));
    assertThat(rig.status(job).state().ended()).isTrue();
    assertThat(rig.uploads).isEmpty();
  }

  private String beginUpload(ScriptedWorker worker) {
    var lease = worker.grant.getLease();
    String key =
        Layout.jobFolder(lease.getJob()) + Layout.attemptFolder(lease.getToken(), "w") + "0";
    rig.uploads.add(key);
    return key;
  }
}
