package dev.mayfly.scheduler.server.members;

import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.WholeReplies;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Calls the other members' APIs. Thread-safe. */
public final class Peers implements AutoCloseable {
  /** The header with the time by which a member stamps its records. */
  public static final String TIME_HEADER = "Mayfly-Time";

  /** True if a member has not led or taken the cluster's time from another since it started. */
  public static final String OWN_TIME_HEADER = "Mayfly-Own-Time";

  /** The header with the time by a member's machine, whatever the other members' times. */
  public static final String MACHINE_TIME_HEADER = "Mayfly-Machine-Time";

  private static final Duration CONNECT = Duration.ofSeconds(10);
  private static final Duration GREETING = Duration.ofSeconds(3);

  /** What a member states of itself. One of level 5 does not state its machine's time. */
  public record Greeting(
      Release release, Instant time, boolean ownTime, Optional<Instant> machineTime) {}

  private final Tls tls;
  private @Nullable HttpClient client;

  public Peers(Tls tls) {
    this.tls = tls;
  }

  public HttpResponse<byte[]> send(HttpRequest request) throws IOException, InterruptedException {
    return WholeReplies.await(client(), request, HttpResponse.BodyHandlers.ofByteArray());
  }

  /** Empty if the member does not answer, or not as one. */
  public Optional<Greeting> greet(String url) {
    try {
      HttpHeaders headers =
          send(HttpRequest.newBuilder(URI.create(url + "/v1/member")).timeout(GREETING).build())
              .headers();
      Instant time = Instant.ofEpochMilli(headers.firstValueAsLong(TIME_HEADER).orElse(0));
      boolean own = headers.allValues(OWN_TIME_HEADER).contains("true");
      Optional<Instant> machineTime =
          headers.firstValue(MACHINE_TIME_HEADER).map(Long::valueOf).map(Instant::ofEpochMilli);
      return headers
          .firstValue(Release.HEADER)
          .flatMap(Release::parse)
          .map(release -> new Greeting(release, time, own, machineTime));
    } catch (IOException | IllegalArgumentException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private synchronized HttpClient client() throws IOException {
    if (client == null) {
      client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .connectTimeout(CONNECT)
              .sslContext(tls.clientContext())
              .build();
    }
    return client;
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.shutdownNow();
    }
  }
}
