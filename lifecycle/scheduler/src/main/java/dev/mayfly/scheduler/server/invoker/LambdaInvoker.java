package dev.mayfly.scheduler.server.invoker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.protocol.Invocation;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.InvocationResult;
import dev.mayfly.scheduler.core.FunctionSpec;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.server.invoker.Connections.Reply;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.signing.SigV4;
import dev.mayfly.storage.signing.UrlText;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Invokes a worker function, once for each request: the core decides what to retry.
 *
 * <p>A synchronous call stays open for as long as its worker lives. That costs a socket a worker,
 * and in return the platform reports a death at once, and throttles where the scheduler can see it.
 *
 * <p>It does not use the AWS SDK, which took half of the leader's CPU time while a fleet started.
 */
public final class LambdaInvoker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LambdaInvoker.class);
  private static final int THROTTLED = 429;

  /** A function in a VPC can run out of room there. Lambda answers 502, but it is a throttle. */
  private static final Set<String> NETWORK_FULL =
      Set.of(
          "EC2ThrottledException",
          "ENILimitReachedException",
          "SubnetIPAddressLimitReachedException");

  /** Events are answered at once, and a socket for each would double a storm's descriptors. */
  private static final int EVENT_CALLS = 256;

  /** Among events, so many watched invocations at a time are synchronous. */
  private static final int WATCHED_CALLS = 256;

  private static final int DETAIL_CHARACTERS = 2000;
  private static final String NO_REASON = "no reason given";

  private final InvokerSettings platform;
  private final LongFunction<Invocation> payloads;
  private final Connections connections;
  private final Duration longestEvent;
  private final Duration longestLife;
  private final Semaphore watches = new Semaphore(WATCHED_CALLS);

  /** Kept while the keys stay the same, since it holds the day's signing key. */
  private volatile Signer signer;

  private record Signer(Credentials keys, SigV4 v4) {
    Signer(Credentials keys, String region) {
      this(keys, new SigV4(keys, region, "lambda"));
    }
  }

  /**
   * @param payloads makes the payload for an invocation's number, just before it is sent
   */
  public LambdaInvoker(
      InvokerSettings platform, Settings settings, LongFunction<Invocation> payloads)
      throws IOException {
    this.platform = platform;
    this.payloads = payloads;
    signer = new Signer(platform.credentials(), platform.region());
    connections =
        new Connections(
            platform,
            // Zombies and the workers of earlier terms keep their calls, beyond the slots.
            platform.asEvent() ? EVENT_CALLS + WATCHED_CALLS : 4 * settings.slots() + 64,
            settings.slots() + 64);
    longestEvent = settings.dialTimeout();
    longestLife = settings.workerLifetime().plus(settings.dialTimeout()).plusSeconds(30);
    // A dry run loads the call's path, and shows a wrong address or key early.
    settings.functionSpecs().forEach(function -> dryRun(function.name()));
  }

  private void dryRun(String function) {
    var _ =
        connections
            .call(() -> request(function, "DryRun", "null"), longestEvent)
            .whenComplete(
                (reply, failure) -> {
                  if (failure != null || isRefusal(reply)) {
                    LOG.warn(
                        "a dry run of {} failed: {}",
                        function,
                        failure == null ? explain(reply) : explain(failure));
                  }
                });
  }

  /** Starts a worker, and reports how the call ended. An accepted event is not reported. */
  public void invoke(Effect.Invoke invoke, Consumer<Event> report) {
    long number = invoke.invocation();
    boolean watched = invoke.watched() && watches.tryAcquire();
    boolean asEvent = platform.asEvent() && !watched;
    String type = asEvent ? "Event" : "RequestResponse";
    var _ =
        connections
            .call(
                () -> request(invoke.function(), type, payloads.apply(number).toJson()),
                asEvent ? longestEvent : longestLife)
            .whenComplete(
                (reply, failure) -> {
                  if (watched) {
                    watches.release();
                  }
                  if (failure != null) {
                    report.accept(ended(number, InvocationResult.UNKNOWN, explain(failure)));
                  } else if (isRefusal(reply)) {
                    report.accept(ended(number, refusal(reply), explain(reply)));
                  } else if (!asEvent) {
                    boolean died = reply.headers().contains("X-Amz-Function-Error");
                    report.accept(
                        ended(
                            number,
                            died ? InvocationResult.DIED : InvocationResult.RETURNED,
                            new String(reply.body(), UTF_8)));
                  }
                });
  }

  private FullHttpRequest request(String function, String type, String payload) throws IOException {
    byte[] body = payload.getBytes(UTF_8);
    String root = platform.endpoint().getRawPath();
    String path =
        root
            + (root.endsWith("/") ? "" : "/")
            + "2015-03-31/functions/"
            + UrlText.encode(FunctionSpec.qualified(function))
            + "/invocations";
    Map<String, String> covered =
        Map.of("host", platform.endpoint().getRawAuthority(), "x-amz-invocation-type", type);
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(body));
    signer()
        .sign(
            new SigV4.Request("POST", path, "", covered, SigV4.sha256Hex(body)),
            platform.clock().instant())
        .forEach(request.headers()::set);
    HttpUtil.setContentLength(request, body.length);
    // A call that lasts a worker's life can afford a connection of its own, which is never stale.
    HttpUtil.setKeepAlive(request, type.equals("Event"));
    return request;
  }

  private SigV4 signer() throws IOException {
    Credentials keys = platform.credentials().current();
    Signer current = signer;
    if (!current.keys().equals(keys)) {
      current = new Signer(keys, platform.region());
      signer = current;
    }
    return current.v4();
  }

  private static Event ended(long number, InvocationResult result, String detail) {
    return new Event.InvocationEnded(
        number, result, detail.substring(0, Math.min(detail.length(), DETAIL_CHARACTERS)));
  }

  private static boolean isRefusal(Reply reply) {
    return reply.status() >= 300;
  }

  private static InvocationResult refusal(Reply reply) {
    return reply.status() == THROTTLED || NETWORK_FULL.contains(errorType(reply))
        ? InvocationResult.THROTTLED
        : InvocationResult.UNKNOWN;
  }

  /** AWS may follow the name with a colon and a URL. */
  private static String errorType(Reply reply) {
    return reply.headers().get("X-Amzn-ErrorType", "without a Lambda error").split(":", 2)[0];
  }

  private String explain(Reply refusal) {
    return "the platform at %s answered %d %s: %s"
        .formatted(platform.endpoint(), refusal.status(), errorType(refusal), reason(refusal));
  }

  /** Lambda's errors spell the field in both ways, and a gateway's are not JSON. */
  private static String reason(Reply refusal) {
    try {
      JsonNode error = JsonMapper.shared().readTree(refusal.body());
      return error.path(error.has("message") ? "message" : "Message").asString(NO_REASON);
    } catch (JacksonException notJson) {
      return NO_REASON;
    }
  }

  private String explain(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String cause = root.getMessage() == null ? root.getClass().getSimpleName() : root.getMessage();
    return "the call to the platform at " + platform.endpoint() + " failed: " + cause;
  }

  @Override
  public void close() {
    connections.close();
  }
}
