package dev.mayfly.platform;

import static dev.mayfly.platform.Rig.await;
import static dev.mayfly.platform.Rig.error;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static software.amazon.awssdk.services.lambda.model.InvocationType.DRY_RUN;
import static software.amazon.awssdk.services.lambda.model.InvocationType.EVENT;

import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.admin.InvocationView.Origin;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.testports.KnownBug;
import java.io.File;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.lambda.LambdaClient;
import software.amazon.awssdk.services.lambda.model.InvalidRequestContentException;
import software.amazon.awssdk.services.lambda.model.LambdaException;
import software.amazon.awssdk.services.lambda.model.RequestTooLargeException;
import software.amazon.awssdk.services.lambda.model.ThrottleReason;
import software.amazon.awssdk.services.lambda.model.TooManyRequestsException;

/** Lambda's behaviour, as its own SDK sees it. */
final class InvokeTest extends SharedRig {
  @Test
  void aSandboxIsFrozenWhileIdleReusedAndThenReaped() throws Exception {
    long pid = Long.parseLong(rig.answerTo("pid"));
    await("the freeze", () -> Rig.state(pid) == 'T');
    assertThat(rig.answerTo("pid")).isEqualTo(String.valueOf(pid));
    rig.admin.changeProfile(Map.of("warmFor", "50ms"));
    await("the reaping", () -> Rig.dead(pid));
  }

  @Test
  void aSandboxIsHeldAndBilledAfterItsReplyUntilItAsksForMore() throws Exception {
    rig.admin.changeProfile(Map.of("earlyReplies", true));
    try (var server = listen()) {
      String lingering = rig.answerTo("linger " + server.getLocalPort());
      try (var worker = server.accept()) {
        assertThat(rig.admin.meter().running()).isOne();
        double billed = rig.admin.meter().gbSeconds();
        await("a higher bill", () -> rig.admin.meter().gbSeconds() > billed);
        assertThat(rig.answerTo("pid")).isNotEqualTo(lingering);
        worker.getOutputStream().write(0);
        await("its end", () -> rig.admin.meter().running() == 0);
      }
    }
  }

  @Test
  void aColdStartTakesItsDelay() throws Exception {
    String warm = rig.answerTo("pid");
    assertThat(rig.admin.dropWarm()).isPositive();
    rig.admin.changeProfile(Map.of("coldStart", "300ms"));
    assertThat(rig.answerTo("pid")).isNotEqualTo(warm);
    InvocationView run = rig.admin.invocations().getLast();
    assertThat(run.cold()).isTrue();
    assertThat(run.startedAt() - run.invokedAt()).isGreaterThanOrEqualTo(300);
  }

  @Test
  void aWarmSandboxThatDiedIsReplacedUnseen() throws Exception {
    long pid = Long.parseLong(rig.answerTo("pid"));
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    await("its death", () -> Rig.state(pid) == 'X');
    assertThat(rig.answerTo("hello")).isEqualTo("hello");
  }

  @Test
  void aWorkerGetsNoSecretButStorageAndAnswersOnlyItsOwnInvocation() {
    assertThat(rig.answerTo("env"))
        .contains("MAYFLY_HOST=host-1", "MAYFLY_STORAGE_BUCKET=test-bucket", "TMPDIR=")
        .doesNotContain("test-cluster-secret", Rig.SECRET_KEY, "PROXY");
    assertThat(rig.answerTo("forge")).isEqualTo("400");
  }

  @Test
  void failuresAreFunctionErrorsThatNameTheirCause() throws Exception {
    assertThat(error(rig.invoke("fail"))).contains("Asked");
    assertThat(error(rig.invoke("big 6300000"))).contains("Function.ResponseSizeTooLarge");
    rig.admin.dropWarm();
    assertThat(error(rig.invoke("exit 3")))
        .contains("Runtime.ExitError", "exit status 3", "last words");
    assertThat(Files.readString(rig.folder.resolve("host-1/workers.log"))).contains("last words");
  }

  @Test
  void theLifetimeMemoryAndDiskCapsKillTheProcess() throws Exception {
    rig.admin.changeProfile(Map.of("memoryMb", 128));
    assertThat(error(rig.invoke("hog 200"))).contains("Runtime.OutOfMemory");
    rig.admin.changeProfile(Map.of("diskMb", 1));
    assertThat(error(rig.invoke("fill 2"))).contains("No space left on device");
    rig.admin.changeProfile(Map.of("lifetime", "300ms"));
    assertThat(error(rig.invoke("work 60000"))).contains("Task timed out after 0.30 seconds");
    assertThat(Rig.dead(rig.admin.invocations().getLast().pid())).isTrue();
  }

  @Test
  void badRequestsGetLambdasErrors() {
    assertThat(rig.invoke(DRY_RUN, "pid").statusCode()).isEqualTo(204);
    assertThatThrownBy(() -> rig.invoke(EVENT, "x".repeat(1 << 20)))
        .isInstanceOf(RequestTooLargeException.class);
    assertThatThrownBy(() -> rig.invoke("x".repeat(6 << 20)))
        .isInstanceOf(RequestTooLargeException.class);
    assertThat(rig.answerTo("x".repeat((6 << 20) - 2))).hasSize((6 << 20) - 2);
    SdkBytes broken = SdkBytes.fromUtf8String("{broken");
    assertThatThrownBy(() -> rig.lambda().invoke(call -> call.functionName("f").payload(broken)))
        .isInstanceOf(InvalidRequestContentException.class);
  }

  @Test
  void aFunctionCanBeNamedByItsArn() {
    String arn = "arn:aws:lambda:eu-west-1:123456789012:function:worker:live";
    assertThat(Rig.answer(rig.lambda().invoke(call -> call.functionName(arn)))).isEqualTo("{}");
  }

  @Test
  void aWrongSecretIsRefusedOnInvokeAndAdminRoutes() {
    try (LambdaClient stranger = rig.lambda("wrong")) {
      assertThatThrownBy(() -> stranger.invoke(call -> call.functionName("worker")))
          .isInstanceOfSatisfying(
              LambdaException.class, e -> assertThat(e.statusCode()).isEqualTo(403));
    }
    assertThatThrownBy(new PlatformClient(rig.uri, Rig.ACCESS_KEY, "wrong")::meter)
        .hasMessageContaining("403");
  }

  @Test
  void atTheLimitCallsAreThrottledAndEventsWait() throws Exception {
    rig.admin.changeProfile(Map.of("workers", 1));
    assertThat(rig.invoke(EVENT, "work 60000").statusCode()).isEqualTo(202);
    assertThrottled(ThrottleReason.CONCURRENT_INVOCATION_LIMIT_EXCEEDED);
    String waiting = rig.invoke(EVENT, "pid").responseMetadata().requestId();
    assertThat(rig.admin.meter().queued()).isEqualTo(1);
    assertThat(runsOf(waiting)).isEmpty();
    rig.admin.changeProfile(Map.of("workers", 2));
    await(
        "the event",
        () -> runsOf(waiting).stream().anyMatch(run -> run.ending() == Ending.RESPONDED));
  }

  @Test
  void aBrokenFunctionRefusesItsCallsUntilItIsMended() throws Exception {
    for (var state : Map.of("missing", 404, "pending", 409, "inactive", 502).entrySet()) {
      rig.admin.changeProfile(Map.of("brokenFunctions", Map.of("worker", state.getKey())));
      assertThatThrownBy(() -> rig.invoke("hello"))
          .isInstanceOfSatisfying(
              LambdaException.class, e -> assertThat(e.statusCode()).isEqualTo(state.getValue()));
    }
    rig.admin.changeProfile(Map.of("brokenFunctions", Map.of("another", "pending")));
    assertThat(rig.answerTo("hello")).isEqualTo("hello");
  }

  @Test
  void theStartRateThrottlesColdStarts() throws Exception {
    rig.admin.changeProfile(Map.of("startRate", 1));
    rig.admin.dropWarm();
    rig.invoke(EVENT, "work 60000");
    assertThrottled(ThrottleReason.FUNCTION_INVOCATION_RATE_LIMIT_EXCEEDED);
  }

  @Test
  void aFailedEventRunsTwiceMoreUnderItsRequestId() throws Exception {
    rig.admin.changeProfile(Map.of("retryDelays", List.of("100ms", "200ms")));
    String id = rig.invoke(EVENT, "fail").responseMetadata().requestId();
    await("three ends", () -> runsOf(id).stream().filter(run -> run.ending() != null).count() == 3);
    List<InvocationView> runs = runsOf(id);
    assertThat(runs)
        .extracting(InvocationView::origin)
        .containsExactly(Origin.CALL, Origin.RETRY, Origin.RETRY);
    assertThat(runs.get(2).invokedAt() - runs.get(1).endedAt()).isGreaterThanOrEqualTo(199);
    assertThat(rig.admin.meter().queued()).isZero();
  }

  @Test
  void aRunOutlivesItsCaller() throws Exception {
    try (ServerSocket server = listen()) {
      var call = new FutureTask<>(() -> rig.invoke("obey " + server.getLocalPort()));
      Thread caller = Thread.startVirtualThread(call);
      try (Socket worker = server.accept()) {
        // This closes a virtual thread's socket.
        caller.interrupt();
        assertThatThrownBy(call::get).hasCauseInstanceOf(SdkClientException.class);
        worker.getOutputStream().write(80);
      }
    }

    await("the end", () -> rig.admin.meter().running() == 0);
    InvocationView run = rig.admin.invocations().getLast();
    assertThat(run.ending()).isEqualTo(Ending.RESPONDED);
    assertThat(run.attempts()).isEqualTo(1);
  }

  @Test
  void theMeterBillsRunningTimeButNotIdleTime() throws Exception {
    rig.answerTo("pid");
    Meter before = rig.admin.meter();
    assertThat(rig.admin.meter().billedSeconds()).isEqualTo(before.billedSeconds());
    rig.invoke(EVENT, "work 60000");
    await("a bill", () -> rig.admin.meter().billedSeconds() > before.billedSeconds() + 0.2);
    Meter during = rig.admin.meter();
    assertThat(during.running()).isEqualTo(1);
    assertThat(during.gbSeconds() - before.gbSeconds())
        .isCloseTo(2 * (during.billedSeconds() - before.billedSeconds()), within(1e-6));
    assertThat(during.dollars())
        .isCloseTo(during.gbSeconds() * 0.0000166667 + during.invocations() * 2e-7, within(1e-12));
  }

  private void assertThrottled(ThrottleReason reason) {
    assertThatThrownBy(() -> rig.invoke("pid"))
        .isInstanceOfSatisfying(
            TooManyRequestsException.class, e -> assertThat(e.reason()).isEqualTo(reason));
  }

  private List<InvocationView> runsOf(String requestId) throws IOException {
    return rig.admin.invocations().stream()
        .filter(run -> run.requestId().equals(requestId))
        .toList();
  }

  /** What a new sandbox answers to a command that an earlier one has run. */
  private String answerOfALaterSandbox(String command) throws Exception {
    rig.answerTo(command);
    long pid = Long.parseLong(rig.answerTo("pid"));
    rig.admin.dropWarm();
    await("its end", () -> Rig.dead(pid));
    return rig.answerTo(command);
  }

  @Test
  void aFileAtARelativePathEndsWithItsSandbox() throws Exception {
    assertThat(answerOfALaterSandbox("note")).isEqualTo("x");
  }

  /** Some containers allow no mounts, and the host then says so. */
  private void assumePrivateMounts() throws IOException {
    assumeTrue(
        Boolean.getBoolean("mayfly.ci") || !rig.log("host-1").contains("allows no private mount"));
  }

  @Test
  void aSandboxReadsTheHostsTmpAndWhatItWritesThereEndsWithIt() throws Exception {
    assumePrivateMounts();
    long name = ProcessHandle.current().pid();
    Path hosts = Files.writeString(Path.of("/tmp/mayfly-test-note-" + name), "host");
    try {
      assertThat(answerOfALaterSandbox("tmp " + name)).isEqualTo("hostx");
      assertThat(hosts).hasContent("host");
    } finally {
      Files.delete(hosts);
    }
    File sandboxes = rig.folder.resolve("host-1/sandboxes").toFile();
    await(
        "the end of their layers",
        () -> {
          rig.admin.dropWarm();
          return sandboxes.list((_, each) -> each.endsWith(".tmp")).length == 0;
        });
  }

  @Test
  void filesInTmpCountAgainstTheCapOnDisk() throws Exception {
    assumePrivateMounts();
    rig.admin.changeProfile(Map.of("diskMb", 1));
    assertThat(error(rig.invoke("filltmp 2"))).contains("No space left on device");
  }

  @Test
  void aFileInAnotherFolderOfTheHostEndsWithItsSandbox() throws Exception {
    String answer = answerOfALaterSandbox("shared");
    KnownBug.shows(
        "k40-fixed-path-files-reach-the-next-job", "xx", () -> assertThat(answer).isEqualTo("x"));
  }

  @Test
  void aPayloadOfWhiteSpaceIsNotJson() {
    SdkBytes blank = SdkBytes.fromUtf8String("  ");
    assertThatThrownBy(() -> rig.lambda().invoke(call -> call.functionName("f").payload(blank)))
        .isInstanceOf(InvalidRequestContentException.class);
  }
}
