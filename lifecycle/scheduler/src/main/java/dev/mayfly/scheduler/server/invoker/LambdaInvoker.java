package dev.mayfly.scheduler.server.invoker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.protocol.Invocation;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.InvocationResult;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.storage.Credentials;
import io.netty.channel.socket.nio.NioChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.core.client.config.SdkAdvancedAsyncClientOption;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.ProxyConfiguration;
import software.amazon.awssdk.http.nio.netty.SdkEventLoopGroup;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.lambda.LambdaAsyncClient;
import software.amazon.awssdk.services.lambda.model.InvocationType;
import software.amazon.awssdk.services.lambda.model.InvokeResponse;

/**
 * Invokes a worker function, once for each request: the core decides what to retry.
 *
 * <p>A synchronous call stays open for as long as its worker lives. That costs a socket a worker,
 * and in return the platform reports a death at once, and throttles where the scheduler can see it.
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

  /** AWS's gateways drop a connection after 350 silent seconds. Linux would probe after 7,200. */
  private static final int PROBE_AFTER_SECONDS = 60;

  /** A storm's calls are usually the first, and cost milliseconds each until they are compiled. */
  private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  /** Events are answered at once, and a socket for each would double a storm's descriptors. */
  private static final int EVENT_CALLS = 256;

  private static final int DETAIL_CHARACTERS = 2000;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final InvokerSettings platform;
  private final LongFunction<Invocation> payloads;

  /** Signing and encoding happen on the caller's thread. The core bounds the queue by its slots. */
  private final ExecutorService callers =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().name("invoker-", 1).daemon().factory());

  private final CompletableFuture<LambdaAsyncClient> client;

  /**
   * Returns at once, and loads the SDK in the background.
   *
   * @param payloads makes the payload for an invocation's number, just before it is sent
   */
  public LambdaInvoker(
      InvokerSettings platform, Settings settings, LongFunction<Invocation> payloads) {
    this.platform = platform;
    this.payloads = payloads;
    client = CompletableFuture.supplyAsync(() -> connect(platform, settings), callers);
    // A dry run loads the rest of the call's path, and shows a wrong address or key early.
    settings.functions().forEach(this::dryRun);
  }

  private void dryRun(String function) {
    var _ =
        client
            .thenCompose(lambda -> call(lambda, function, InvocationType.DRY_RUN, "null"))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    LOG.warn("a dry run of {} failed: {}", function, explain(unwrap(failure)));
                  }
                });
  }

  private static LambdaAsyncClient connect(InvokerSettings platform, Settings settings) {
    Duration longestCall =
        platform.asEvent()
            ? settings.dialTimeout()
            : settings.workerLifetime().plus(settings.dialTimeout()).plusSeconds(30);
    return LambdaAsyncClient.builder()
        .endpointOverride(platform.endpoint())
        .region(Region.of(platform.region()))
        .defaultsMode(DefaultsMode.LEGACY)
        .credentialsProvider(() -> current(platform.credentials()))
        .overrideConfiguration(
            overrides ->
                overrides
                    .retryStrategy(AwsRetryStrategy.doNotRetry())
                    // After an error the SDK may close a connection that it has already lent to
                    // the next call. A call that lasts a worker's life can afford its own.
                    .putHeader("Connection", platform.asEvent() ? "keep-alive" : "close")
                    .defaultProfileFile(ProfileFile.aggregator().build()))
        .asyncConfiguration(
            async ->
                async.advancedOption(
                    SdkAdvancedAsyncClientOption.FUTURE_COMPLETION_EXECUTOR, Runnable::run))
        .httpClientBuilder(
            NettyNioAsyncHttpClient.builder()
                .eventLoopGroupBuilder(SdkEventLoopGroup.builder().numberOfThreads(THREADS))
                // Zombies and the workers of earlier terms keep their calls, beyond the slots.
                .maxConcurrency(platform.asEvent() ? EVENT_CALLS : 4 * settings.slots() + 64)
                .maxPendingConnectionAcquires(settings.slots() + 64)
                .connectionTimeout(CONNECT_TIMEOUT)
                .connectionAcquisitionTimeout(CONNECT_TIMEOUT.multipliedBy(2))
                .readTimeout(longestCall)
                .tcpKeepAlive(true)
                .putChannelOption(
                    NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), PROBE_AFTER_SECONDS)
                .tlsTrustManagersProvider(platform.trust()::getTrustManagers)
                .proxyConfiguration(
                    ProxyConfiguration.builder().useEnvironmentVariableValues(false).build()))
        .build();
  }

  private static AwsCredentials current(Credentials credentials) {
    try {
      Credentials keys = credentials.current();
      return keys.sessionToken() == null
          ? AwsBasicCredentials.create(keys.accessKey(), keys.secretKey())
          : AwsSessionCredentials.create(keys.accessKey(), keys.secretKey(), keys.sessionToken());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts a worker, and reports how the call ended. An accepted event is not reported. */
  public void invoke(Effect.Invoke invoke, Consumer<Event> report) {
    long number = invoke.invocation();
    InvocationType type =
        platform.asEvent() ? InvocationType.EVENT : InvocationType.REQUEST_RESPONSE;
    var _ =
        client
            .thenComposeAsync(
                lambda -> call(lambda, invoke.function(), type, payloads.apply(number).toJson()),
                callers)
            .whenComplete(
                (response, failure) -> {
                  if (failure != null) {
                    report.accept(failed(number, unwrap(failure)));
                  } else if (!platform.asEvent()) {
                    report.accept(ended(number, response));
                  }
                });
  }

  private CompletableFuture<InvokeResponse> call(
      LambdaAsyncClient lambda, String function, InvocationType type, String payload) {
    return lambda.invoke(
        request ->
            request
                .functionName(function)
                .invocationType(type)
                .payload(SdkBytes.fromUtf8String(payload)));
  }

  private static Event ended(long number, InvokeResponse response) {
    String result =
        response.payload() == null ? "" : new String(response.payload().asByteArray(), UTF_8);
    return new Event.InvocationEnded(
        number,
        response.functionError() == null ? InvocationResult.RETURNED : InvocationResult.DIED,
        shorten(result));
  }

  private Event failed(long number, Throwable failure) {
    boolean throttled =
        failure instanceof AwsServiceException e
            && (e.statusCode() == THROTTLED
                || NETWORK_FULL.contains(Objects.toString(e.awsErrorDetails().errorCode(), "")));
    return new Event.InvocationEnded(
        number,
        throttled ? InvocationResult.THROTTLED : InvocationResult.UNKNOWN,
        shorten(explain(failure)));
  }

  private String explain(Throwable failure) {
    if (failure instanceof AwsServiceException refusal) {
      return "the platform at %s answered %d %s: %s"
          .formatted(
              platform.endpoint(),
              refusal.statusCode(),
              Objects.toString(refusal.awsErrorDetails().errorCode(), "without a Lambda error"),
              Objects.toString(refusal.awsErrorDetails().errorMessage(), "no reason given"));
    }
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String cause = root.getMessage() == null ? root.getClass().getSimpleName() : root.getMessage();
    return "the call to the platform at " + platform.endpoint() + " failed: " + cause;
  }

  private static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  private static String shorten(String detail) {
    return detail.substring(0, Math.min(detail.length(), DETAIL_CHARACTERS));
  }

  @Override
  public void close() {
    callers.shutdownNow();
    // The SDK waits two quiet seconds for its threads, and nothing depends on their end.
    var _ = client.thenAcceptAsync(LambdaAsyncClient::close, Thread::startVirtualThread);
  }
}
