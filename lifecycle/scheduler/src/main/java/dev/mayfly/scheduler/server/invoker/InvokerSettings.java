package dev.mayfly.scheduler.server.invoker;

import dev.mayfly.storage.Credentials;
import java.net.URI;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;

/**
 * Where the worker function is, and how to call it.
 *
 * @param functions copies of the worker, since Lambda's start rate is for each function
 * @param asEvent whether to invoke without waiting for the result, and so without hearing of deaths
 * @param trust whom to trust at an {@code https} endpoint
 */
public record InvokerSettings(
    URI endpoint,
    String region,
    List<String> functions,
    boolean asEvent,
    Credentials credentials,
    TrustManagerFactory trust) {
  public InvokerSettings {
    functions = List.copyOf(functions);
    if (functions.isEmpty() || functions.stream().anyMatch(String::isBlank)) {
      throw new IllegalArgumentException("--function needs one or more names, between commas");
    }
    if (endpoint.getHost() == null || !String.valueOf(endpoint.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "the platform's address must look like http://host:port, not " + endpoint);
    }
  }
}
