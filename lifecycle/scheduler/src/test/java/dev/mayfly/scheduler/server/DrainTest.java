package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.Drain;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainTest {
  @Test
  void aHostStaysDrainedThroughARestartUntilThatIsEnded(@TempDir Path dir) throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      rig.api(0).submit("out", 1);
      drain(rig, "host-1", 3600);

      rig.stop(0);
      rig.startAll();
      Rig.eventually(
          "a look at the bucket", () -> rig.driver(0).query(core -> core.hasLooked()).join());
      ScriptedWorker worker = rig.welcomedWorker(0);

      assertThat(rig.driver(0).query(core -> core.workers()).join())
          .singleElement()
          .satisfies(status -> assertThat(status.job()).isNull());
      drain(rig, "host-1", 0);
      assertThat(worker.awaitGrant().hasLease()).isTrue();
      assertThat(rig.driver(0).query(core -> core.state().drains().all()).join()).isEmpty();
    }
  }

  private static void drain(Rig rig, String host, int seconds) {
    var answer = rig.api(0).as(Rig.ADMIN).send("POST", "/v1/drain", new Drain(host, seconds));
    assertThat(answer.statusCode()).isEqualTo(200);
  }
}
