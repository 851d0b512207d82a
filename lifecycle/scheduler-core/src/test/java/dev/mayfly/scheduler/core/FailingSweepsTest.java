package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.protocol.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailingSweepsTest {
  private final Rig rig = new Rig(4);

  @Test
  void theyTakeTurnsWithTheOthersAndEndOnceStorageLetsThem() {
    List<String> undeletable = new ArrayList<>();
    rig.storageFails =
        work ->
            work instanceof Effect.Delete(List<String> keys)
                && keys.stream().anyMatch(undeletable::contains);
    for (int i = 0; i < 20; i++) {
      undeletable.add(failLeavingAnObject());
    }
    String ordinary = failLeavingAnObject();

    rig.pass(Duration.ofMinutes(4));
    assertThat(rig.objects).containsAll(undeletable).doesNotContain(ordinary);

    rig.storageFails = _ -> false;
    rig.passSeconds(30);
    assertThat(rig.objects).isEmpty();
  }

  private String failLeavingAnObject() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    String key =
        Layout.jobFolder(job) + Layout.attemptFolder(worker.grant.getLease().getToken(), "w") + "0";
    rig.objects.add(key);
    worker.fail(Failure.Cause.BAD_INPUT, "");
    worker.die();
    assertThat(rig.status(job).state().ended()).isTrue();
    return key;
  }
}
