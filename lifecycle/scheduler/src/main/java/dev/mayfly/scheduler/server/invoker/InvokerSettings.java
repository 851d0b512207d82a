package dev.mayfly.scheduler.server.invoker;

import dev.mayfly.storage.Credentials;
import io.netty.handler.ssl.SslProvider;
import java.net.URI;
import java.time.InstantSource;
import javax.net.ssl.TrustManagerFactory;

/**
 * Where the worker function is, and how to call it.
 *
 * @param asEvent whether to invoke without waiting for the result, unless an invocation is watched
 * @param trust whom to trust at an {@code https} endpoint
 * @param clock the time with which calls are signed
 */
public record InvokerSettings(
    URI endpoint,
    String region,
    boolean asEvent,
    Credentials credentials,
    TrustManagerFactory trust,
    SslProvider tlsLibrary,
    InstantSource clock) {
  public InvokerSettings {
    if (endpoint.getHost() == null || !String.valueOf(endpoint.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "the platform's address must look like http://host:port, not " + endpoint);
    }
  }
}
