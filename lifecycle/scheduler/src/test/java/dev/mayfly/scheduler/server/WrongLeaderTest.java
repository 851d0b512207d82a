package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.within;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.SigV4Verifier;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.storage.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's machine has the one wrong clock of three. */
class WrongLeaderTest {
  @ParameterizedTest
  @ValueSource(ints = {-7, 7})
  void itTakesJobsAndSignsItsCallsByTheOthersTime(int hours, @TempDir Path dir) throws Exception {
    // So patient that a busy machine causes no election.
    try (Rig rig = Rig.started(dir, 3, "--election-timeout=5s")) {
      int leader = rig.leader();
      rig.clockErrors.put(leader, Duration.ofHours(hours));
      Rig.eventually(
          "the others' votes",
          () -> Duration.between(rig.driver(leader).now(), Instant.now()).toMinutes() == 0);

      String job = rig.api(leader).submit("out", 1);

      assertThat(rig.api(leader).get("/v1/jobs/" + job, JobStatus.class).submittedAt())
          .isCloseTo(System.currentTimeMillis(), within(60_000L));
      Exchange call = rig.platform.nextCall();
      var platform =
          new SigV4Verifier(new Credentials("platform-access", "platform-secret"), "lambda");
      assertThatCode(() -> platform.verify(call)).doesNotThrowAnyException();
    }
  }
}
