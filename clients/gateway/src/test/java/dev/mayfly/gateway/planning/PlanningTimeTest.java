package dev.mayfly.gateway.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.UnavailableException;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.testports.KnownBug;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only the time in which a planner could work counts against its statement. */
class PlanningTimeTest {
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** A plan that is ready after some waits, each of which returns at once. */
  private static final class Plan extends CompletableFuture<String> {
    private int waitsLeft;

    Plan(int waits) {
      waitsLeft = waits;
    }

    @Override
    public String get(long timeout, TimeUnit unit) throws TimeoutException {
      if (waitsLeft-- > 0) {
        throw new TimeoutException();
      }
      return "planned";
    }
  }

  @Test
  void aClusterThatIsPausedUsesUpNoTime() throws Exception {
    var woken = new CompletableFuture<Boolean>();

    assertThat(new PlanningTime(woken::join).await(new Plan(100), LIMIT)).isEqualTo("planned");
    woken.complete(true);
  }

  @Test
  void norDoesOneThatIsDown() throws Exception {
    var time =
        new PlanningTime(
            () -> {
              throw new UnavailableException("no leader");
            });

    assertThat(time.await(new Plan(100_000), LIMIT)).isEqualTo("planned");
  }

  /** The planner is a script that stops itself, and is woken a few steps after the limit. */
  @Test
  void norDoesAPlannerThatIsPaused(@TempDir Path dir) throws IOException {
    var answer = new PlanAnswer.Queued();
    write(dir.resolve("ready"), true);
    write(dir.resolve("answer"), answer);
    String script =
        "cd \"$0\"; echo $$ >pid; cat ready; kill -s STOP $$; cat answer; exec cat >request";
    var steps = new AtomicInteger();
    var time =
        new PlanningTime(
            () -> {
              if (Files.exists(dir.resolve("pid")) && steps.incrementAndGet() > 10) {
                new ProcessBuilder("sh", "-c", "kill -s CONT $(cat pid)")
                    .directory(dir.toFile())
                    .start();
              }
            });
    var planner = new PlannerProcess(List.of("sh", "-c", script, dir.toString()), time);
    var user = new SignedIn("ana", false, false, List.of(), List.of());

    PlanAnswer given =
        planner.plan(new PlanRequest("token", user, null, "key", null, 0, 0, "out", false), LIMIT);

    KnownBug.shows(
        "paused-store-uses-up-planning-time",
        "Planning took over",
        () -> assertThat(given).isEqualTo(answer));
  }

  private static void write(Path file, Object message) throws IOException {
    try (var out = new DataOutputStream(Files.newOutputStream(file))) {
      new Pipe(new DataInputStream(InputStream.nullInputStream()), out)
          .send(Json.MAPPER.writeValueAsBytes(message));
    }
  }

  @Test
  void aProbeThatIsRefusedDoesNotLiftTheLimit() {
    var time =
        new PlanningTime(
            () -> {
              throw new IOException("denied");
            });

    assertThatThrownBy(() -> time.await(new CompletableFuture<>(), LIMIT))
        .isInstanceOf(TimeoutException.class);
  }
}
