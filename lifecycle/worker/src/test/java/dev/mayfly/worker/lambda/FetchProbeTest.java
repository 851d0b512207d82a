package dev.mayfly.worker.lambda;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.FetchProbe;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.worker.runner.Console;
import dev.mayfly.worker.session.Worker;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FetchProbeTest {
  private final MemoryStore store = new MemoryStore();
  private final ByteArrayOutputStream announced = new ByteArrayOutputStream();

  @Test
  void readsWhatItNamesAndAnnouncesItAsAnAttempt() throws Exception {
    store.put("some/key", new byte[1000]);
    assertThat(invoke(new FetchProbe("some/key", 600, Duration.ZERO).toJson()).toJson())
        .isEqualTo("600");
    assertThat(announced.toString(UTF_8)).contains("mayfly attempt-running 0\n");
  }

  @Test
  void aMissingObjectIsAnErrorAndNeverRuns() throws Exception {
    Reply reply = invoke(new FetchProbe("gone", 1, Duration.ZERO).toJson());
    assertThat(reply.errorType()).isEqualTo("Mayfly.FetchFailed");
    assertThat(announced.toString(UTF_8)).doesNotContain("attempt-running");
  }

  @Test
  void aProbePastTheLimitIsRefused() throws Exception {
    assertThat(invoke("\"mayfly1-fetch key 2000000000 0\"").errorType())
        .isEqualTo("Mayfly.BadPayload");
  }

  private Reply invoke(String payload) throws Exception {
    try (Worker worker = new Worker(Map.of(), store, new Console(announced))) {
      return Reply.to(payload, Duration.ofMinutes(1), worker);
    }
  }
}
