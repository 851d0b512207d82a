package dev.mayfly.scheduler.server.upgrade;

import dev.mayfly.http.Exchange;
import dev.mayfly.protocol.Release;
import java.util.Optional;
import java.util.Set;

/** Tells the release of a command or a Java client that is from before clients stated theirs. */
public final class UnstatedReleases {
  /** Up to 0.3.0 they sent the JDK's own {@code User-Agent}, and one of these requests first. */
  private static final Set<String> FIRST_REQUESTS = Set.of("GET /v1/vouch", "POST /v1/jobs");

  private UnstatedReleases() {}

  /** Empty for a browser, or for a program that calls the API by itself. */
  public static Optional<Release> of(Exchange request) {
    String agent = String.valueOf(request.header("User-Agent"));
    if (agent.equals("mayfly")) {
      return Optional.of(new Release("0.4.0", 0, 0));
    }
    return agent.startsWith("Java/")
            && "application/json".equals(request.header("Accept"))
            && FIRST_REQUESTS.contains(request.method() + " " + request.path())
        ? Optional.of(new Release("0.3.0 or earlier", 0, 0))
        : Optional.empty();
  }
}
