package dev.mayfly.platform;

import static dev.mayfly.platform.Rig.answer;
import static dev.mayfly.platform.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.platform.admin.FiredFault;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.lambda.model.InvokeResponse;
import software.amazon.awssdk.services.lambda.model.ServiceException;

/** Each kind of fault, by its effect on a real worker. */
final class FaultTest extends SharedRig {
  private static final Duration A_WHILE = Duration.ofMillis(600);
  private static final Duration THROUGHOUT = Duration.ofMinutes(5);

  @Test
  void aKillHitsAWorkerMidTaskAndIsLogged() throws Exception {
    CompletableFuture<InvokeResponse> call = rig.invokeInBackground("work 60000");
    FiredFault fired = inject(Injection.any(FaultKind.KILL));
    assertThat(Rig.error(call.get())).contains("signal: killed");
    assertThat(fired.midTask()).isTrue();
    assertThat(fired.victim().attempt().task()).isEqualTo("7");
    assertThat(Files.readAllLines(rig.folder.resolve("platform/faults.jsonl")).getLast())
        .contains("\"kind\":\"kill\"", fired.victim().requestId(), "\"task\":\"7\"");
  }

  @Test
  void aDuplicateRunsBesideTheOriginalEvenAtTheLimit() throws Exception {
    rig.admin.changeProfile(Map.of("workers", 1));
    var _ = rig.invokeInBackground("work 60000");
    inject(Injection.any(FaultKind.DUPLICATE));
    List<InvocationView> both = rig.awaitWorking(2);
    assertThat(both.get(0).requestId()).isEqualTo(both.get(1).requestId());
    assertThat(both.get(0).pid()).isNotEqualTo(both.get(1).pid());
  }

  @Test
  void aFrozenWorkerStops() throws Exception {
    var _ = rig.invokeInBackground("work 60000");

    long pid = inject(Injection.any(FaultKind.FREEZE).lasting(THROUGHOUT)).victim().pid();

    await("the freeze", () -> Rig.state(pid) == 'T');
  }

  @Test
  void aFrozenWorkerCarriesOnOnlyWhenItsTimeIsUp() throws Exception {
    try (ServerSocket server = listen()) {
      CompletableFuture<InvokeResponse> call =
          rig.invokeInBackground("obey " + server.getLocalPort());
      try (Socket worker = server.accept()) {
        long frozenAt = System.nanoTime();
        inject(Injection.any(FaultKind.FREEZE).lasting(A_WHILE));
        worker.getOutputStream().write(1);
        answer(call.get());
        assertThat(Duration.ofNanos(System.nanoTime() - frozenAt)).isGreaterThanOrEqualTo(A_WHILE);
      }
    }
  }

  @Test
  void aSlowedWorkerCrawlsAndItsSandboxRecovers() throws Exception {
    rig.admin.changeProfile(Map.of("slowSpeed", 0.2));
    try (ServerSocket server = listen()) {
      CompletableFuture<InvokeResponse> call =
          rig.invokeInBackground("obey " + server.getLocalPort());
      try (Socket worker = server.accept()) {
        FiredFault fired = inject(Injection.any(FaultKind.SLOW).lasting(THROUGHOUT));
        worker.getOutputStream().write(70);
        assertThat(Long.parseLong(answer(call.get()))).as("70 steps of 10 ms").isGreaterThan(1200);
        assertThat(rig.answerTo("pid")).isEqualTo(String.valueOf(fired.victim().pid()));
      }
    }
  }

  @Test
  void aResetRefusesRedialsWhileItLasts() throws Exception {
    rig.admin.changeProfile(Map.of("relay", true));
    try (ServerSocket server = listen()) {
      CompletableFuture<InvokeResponse> call =
          rig.invokeInBackground("redial " + server.getLocalPort());
      try (Socket _ = server.accept()) {
        inject(Injection.any(FaultKind.CUT_RESET).lasting(THROUGHOUT));
        assertThat(answer(call.get())).as("failures").isEqualTo("3");
      }
    }
  }

  @Test
  void aResetBreaksBothEndsUntilItsTimeIsUp() throws Exception {
    rig.admin.changeProfile(Map.of("relay", true));
    try (ServerSocket server = listen()) {
      CompletableFuture<InvokeResponse> call =
          rig.invokeInBackground("talk " + server.getLocalPort());
      long cutAt;
      try (Socket first = server.accept()) {
        assertThat(first.getInputStream().read()).isEqualTo(1);
        cutAt = System.nanoTime();
        inject(Injection.any(FaultKind.CUT_RESET).lasting(A_WHILE));
        assertThatThrownBy(() -> first.getInputStream().read()).isInstanceOf(SocketException.class);
      }
      try (Socket second = server.accept()) {
        assertThat(Duration.ofNanos(System.nanoTime() - cutAt)).isGreaterThanOrEqualTo(A_WHILE);
        second.getOutputStream().write(0);
        assertThat(Integer.parseInt(answer(call.get()))).isPositive();
      }
    }
  }

  @Test
  void aSilentCutDeliversLateWithoutAnError() throws Exception {
    rig.admin.changeProfile(Map.of("relay", true));
    try (ServerSocket server = listen()) {
      CompletableFuture<InvokeResponse> call =
          rig.invokeInBackground("talk " + server.getLocalPort());
      try (Socket worker = server.accept()) {
        assertThat(worker.getInputStream().read()).isEqualTo(1);
        long cutAt = System.nanoTime();
        inject(Injection.all(FaultKind.CUT_SILENT).lasting(A_WHILE));
        worker.getOutputStream().write(0);
        assertThat(answer(call.get())).isEqualTo("0");
        assertThat(Duration.ofNanos(System.nanoTime() - cutAt)).isGreaterThanOrEqualTo(A_WHILE);
      }
    }
  }

  @Test
  void aStallHoldsBackWhatStorageSends() throws Exception {
    rig.admin.changeProfile(Map.of("bandwidthMbit", 100));
    try (ServerSocket server = listen()) {
      CompletableFuture<InvokeResponse> call =
          rig.invokeInBackground("download " + server.getLocalPort());
      long stalledAt;
      try (Socket worker = server.accept()) {
        stalledAt = System.nanoTime();
        inject(Injection.all(FaultKind.STALL).lasting(A_WHILE));
        worker.getOutputStream().write(0);
      }
      assertThat(answer(call.get())).startsWith("1 ");
      assertThat(Duration.ofNanos(System.nanoTime() - stalledAt)).isGreaterThanOrEqualTo(A_WHILE);
    }
  }

  @Test
  void aCutWithoutARelayIsRefusedWithAdvice() {
    assertThatThrownBy(() -> rig.admin.inject(Injection.any(FaultKind.CUT_RESET)))
        .hasMessageContaining("--relay");
  }

  @Test
  void aDroppedCallNeverRunsAndADelayedOneStartsLate() throws Exception {
    rig.admin.inject(Injection.any(FaultKind.DROP).lasting(Duration.ofMillis(10)));
    assertThatThrownBy(() -> rig.invoke("pid")).isInstanceOf(ServiceException.class);
    assertThat(rig.admin.invocations().getLast().startedAt()).isZero();
    rig.admin.inject(Injection.any(FaultKind.DELAY).lasting(A_WHILE));
    assertThat(rig.answerTo("late")).isEqualTo("late");
    InvocationView late = rig.admin.invocations().getLast();
    assertThat(late.startedAt() - late.invokedAt()).isGreaterThanOrEqualTo(A_WHILE.toMillis());
  }

  @Test
  void aSlowDownloaderIsHeldToItsBandwidth() throws Exception {
    rig.admin.changeProfile(Map.of("slowDownloaders", 100, "slowDownloaderMbit", 16));
    try (ServerSocket server = listen()) {
      CompletableFuture<InvokeResponse> call =
          rig.invokeInBackground("download " + server.getLocalPort());
      try (Socket worker = server.accept()) {
        worker.getOutputStream().write(new byte[1_000_000]);
      }
      String[] bytesAndMillis = answer(call.get()).split(" ", -1);
      assertThat(bytesAndMillis[0]).isEqualTo("1000000");
      assertThat(Long.parseLong(bytesAndMillis[1])).isGreaterThan(480);
    }
  }

  @Test
  void dealtFaultsFindRunsFarShorterThanTheWindow() throws Exception {
    for (String basis : List.of("invocation", "attempt")) {
      long before = rig.admin.faults().total();
      rig.admin.changeProfile(
          Map.of(
              "faults",
              Map.of("freeze", 25),
              "faultDuration",
              "10ms",
              "faultsPer",
              basis,
              "seed",
              basis.length()));
      for (int i = 0; i < 24; i++) {
        rig.answerTo("work 50");
      }
      List<FiredFault> fired = rig.admin.faults().fired().stream().skip(before).toList();
      // Six are dealt. The last may still be waiting for a run when the calls end.
      assertThat(fired).hasSizeBetween(5, 6).noneMatch(FiredFault::injected);
      // The fifth is aimed at a fetch.
      assertThat(fired).filteredOn(fault -> !fault.midTask()).hasSizeLessThan(2);
    }
  }

  @Test
  void oneDealtFaultInFiveHitsAFetchOrADial() throws Exception {
    long before = rig.admin.faults().total();
    rig.admin.changeProfile(Map.of("faults", Map.of("kill", 100), "faultWindow", "1ms"));
    // Each run stays in one phase until it is hit, so no fault can come too late.
    for (int i = 1; i <= 10; i++) {
      String command = i == 5 ? "fetch" : i == 10 ? "dial" : "work 60000";
      assertThat(Rig.error(rig.invoke(command))).contains("signal: killed");
    }

    List<FiredFault> fired = rig.admin.faults().fired().stream().skip(before).toList();
    assertThat(fired)
        .extracting(
            fault -> fault.midTask() ? "task" : fault.victim().attempts() > 0 ? "fetch" : "dial")
        .containsExactly(
            "task", "task", "task", "task", "fetch", "task", "task", "task", "task", "dial");
  }

  private FiredFault inject(Injection injection) throws IOException {
    List<FiredFault> fired = rig.admin.inject(injection);
    assertThat(fired).hasSize(1);
    return fired.getFirst();
  }
}
