package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.InvocationEnded;
import dev.mayfly.scheduler.core.Event.InvocationResult;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.server.invoker.InvokerSettings;
import dev.mayfly.scheduler.server.invoker.LambdaInvoker;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.http.Tls;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;

/** The Lambda client against what the real service asks of it. */
@Timeout(120)
class InvokerTest {
  private static final String TYPE = "X-Amz-Invocation-Type";
  private static final Response DONE = Response.json(200, "{}".getBytes(UTF_8));

  @AutoClose private final ScriptedPlatform platform = new ScriptedPlatform();
  @AutoClose private LambdaInvoker invoker;
  private final BlockingQueue<Event> reports = new LinkedBlockingQueue<>();
  private int invoked;

  InvokerTest() throws IOException {}

  @Test
  void threeThousandCallsStayOpenTogetherAndEachIsReportedOnce() throws Exception {
    start(new Credentials("a", "s"));
    for (int i = 0; i < 3000; i++) {
      invoker.invoke(new Effect.Invoke(i, "f", false), reports::add);
    }
    List<Exchange> held = new ArrayList<>();
    while (held.size() < 3000) {
      held.add(platform.nextCall());
    }
    assertThat(reports).isEmpty();
    held.forEach(call -> call.respond(DONE));
    Set<Long> ended = new HashSet<>();
    while (ended.size() < 3000) {
      InvocationEnded end = (InvocationEnded) reports.take();
      assertThat(end.result()).isEqualTo(InvocationResult.RETURNED);
      assertThat(ended.add(end.invocation())).isTrue();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aSilentCallIsProbedBeforeAGatewayWouldDropIt() throws Exception {
    start(new Credentials("a", "s"));
    call();
    // The columns are the remote address and "timer:hundredths left", where timer 2 is keep-alive.
    String remote = ":%04X".formatted(platform.uri().getPort());
    List<Long> secondsLeft = new ArrayList<>();
    Rig.eventually(
        "a keep-alive timer",
        () -> {
          for (String table : List.of("tcp", "tcp6")) {
            Path file = Path.of("/proc/net", table);
            for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
              String[] columns = line.strip().split(" +", -1);
              if (columns[2].endsWith(remote) && columns[5].startsWith("02:")) {
                secondsLeft.add(Long.parseLong(columns[5].substring(3), 16) / 100);
              }
            }
          }
          return !secondsLeft.isEmpty();
        });
    assertThat(secondsLeft).allMatch(seconds -> seconds < 350);
  }

  @Test
  void aNetworkThatHasNoRoomForMoreSandboxesIsAThrottle() throws Exception {
    start(new Credentials("a", "s"));
    Map<String, InvocationResult> results =
        Map.of(
            "EC2ThrottledException", InvocationResult.THROTTLED,
            "ENILimitReachedException", InvocationResult.THROTTLED,
            "SubnetIPAddressLimitReachedException", InvocationResult.THROTTLED,
            "InvalidSubnetIDException", InvocationResult.UNKNOWN);
    for (var result : results.entrySet()) {
      call().respond(ScriptedPlatform.error(502, result.getKey(), "no"));
      InvocationEnded end = (InvocationEnded) reports.take();
      assertThat(end.result()).isEqualTo(result.getValue());
      assertThat(end.detail()).contains(result.getKey());
    }
  }

  @Test
  void aRefusedCallDoesNotTakeTheNextOneWithIt() throws Exception {
    start(new Credentials("a", "s"));
    for (int i = 0; i < 600; i++) {
      call()
          .respond(
              i % 2 == 0
                  ? ScriptedPlatform.error(429, "TooManyRequestsException", "no")
                  : ScriptedPlatform.error(502, "EC2ThrottledException", "no"));
      assertThat(((InvocationEnded) reports.take()).result()).isEqualTo(InvocationResult.THROTTLED);
    }
  }

  @Test
  void aCallIsSignedAsTheAwsSdkWouldSignIt() throws Exception {
    start(new Credentials("a", "s", "session"));
    invoker.invoke(
        new Effect.Invoke(1, "arn:aws:lambda:us-east-1:123456789012:function:f:$LATEST", false),
        reports::add);
    Exchange call = platform.nextCall();
    assertThat(call.rawPath()).endsWith("%3Afunction%3Af%3A%24LATEST/invocations");

    Instant sent =
        DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX")
            .parse(call.header("X-Amz-Date"), Instant::from);
    SdkHttpRequest unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.POST)
            .uri(platform.uri().resolve(call.rawPath()))
            .putHeader("X-Amz-Invocation-Type", "RequestResponse")
            .build();
    SignedRequest signed =
        AwsV4HttpSigner.create()
            .sign(
                request ->
                    request
                        .request(unsigned)
                        .payload(ContentStreamProvider.fromByteArray(call.body()))
                        .identity(AwsSessionCredentialsIdentity.create("a", "s", "session"))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "lambda")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1")
                        .putProperty(HttpSigner.SIGNING_CLOCK, Clock.fixed(sent, ZoneOffset.UTC)));
    assertThat(signed.request().firstMatchingHeader("Authorization"))
        .contains(call.header("Authorization"));
  }

  @Test
  void refusalsAreExplainedInEachShapeThatAwsGivesThem() throws Exception {
    start(new Credentials("a", "s"));
    call()
        .respond(
            Response.json(403, "{\"Message\":\"not you\"}".getBytes(UTF_8))
                .withHeader("x-amzn-errortype", "AccessDeniedException:http://example/"));
    assertThat(((InvocationEnded) reports.take()).detail())
        .endsWith("403 AccessDeniedException: not you");
    call().respond(Response.json(504, "<html>".getBytes(UTF_8)));
    assertThat(((InvocationEnded) reports.take()).detail())
        .endsWith("504 without a Lambda error: no reason given");
  }

  @Test
  void aPlatformThatGoesAwayEndsTheOpenCallAndTheNext() throws Exception {
    start(new Credentials("a", "s"));
    call();
    platform.close();
    assertThat(((InvocationEnded) reports.take()).result()).isEqualTo(InvocationResult.UNKNOWN);
    invoker.invoke(new Effect.Invoke(++invoked, "f", false), reports::add);
    assertThat(((InvocationEnded) reports.take()).detail()).contains("refused");
  }

  @Test
  void keysFromAFileAreRenewedWithoutARestart(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("keys");
    String keys = "AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=s\nAWS_SESSION_TOKEN=";
    Files.writeString(file, keys + "first");
    start(Credentials.fromEnvironment(Map.of("P_CREDENTIALS_FILE", file.toString()), "P"));
    assertThat(call().header("X-Amz-Security-Token")).isEqualTo("first");
    Files.writeString(file, keys + "second");
    assertThat(call().header("X-Amz-Security-Token")).isEqualTo("second");
  }

  @Test
  void amongEventsABoundedNumberOfWatchedCallsHearHowTheirWorkersEnd() throws Exception {
    start(new Credentials("a", "s"), true);
    List<Exchange> held = new ArrayList<>();
    while (held.size() < 256) {
      held.add(call(true));
    }
    assertThat(held).extracting(call -> call.header(TYPE)).containsOnly("RequestResponse");
    assertThat(call(true).header(TYPE)).isEqualTo("Event");

    held.getFirst().respond(ScriptedPlatform.crash("exit status 3"));
    assertThat(((InvocationEnded) reports.take()).result()).isEqualTo(InvocationResult.DIED);
    assertThat(call(false).header(TYPE)).isEqualTo("Event");
    assertThat(call(true).header(TYPE)).isEqualTo("RequestResponse");
  }

  private void start(Credentials keys) throws IOException {
    start(keys, false);
  }

  private void start(Credentials keys, boolean asEvent) throws IOException {
    var settings =
        new InvokerSettings(
            platform.uri(),
            "us-east-1",
            asEvent,
            keys,
            Tls.NONE.trustManagers(),
            SslProvider.JDK,
            InstantSource.system());
    invoker =
        new LambdaInvoker(settings, Settings.DEFAULTS, _ -> new Invocation("t", List.of("a:1")));
  }

  private Exchange call() throws InterruptedException {
    return call(false);
  }

  private Exchange call(boolean watched) throws InterruptedException {
    invoker.invoke(new Effect.Invoke(++invoked, "f", watched), reports::add);
    return platform.nextCall();
  }
}
