package dev.mayfly.scheduler.server.http;

import dev.mayfly.http.Exchange;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.server.upgrade.UnstatedReleases;
import java.util.Optional;

/** Turns away the clients and gateways whose release does not support the cluster's level. */
final class Releases {
  private Releases() {}

  /** A request that states no release is taken to be written for this one. */
  static void admit(Exchange request) {
    Optional<String> problem =
        statedIn(request)
            .flatMap(release -> release.problemAt(Release.CURRENT.level(), "this client"));
    if (problem.isPresent()) {
      throw Json.invalid(problem.get());
    }
  }

  private static Optional<Release> statedIn(Exchange request) {
    String header = request.header(Release.HEADER);
    if (header == null) {
      return UnstatedReleases.of(request);
    }
    Optional<Release> release = Release.parse(header);
    Json.check(release.isPresent(), Release.HEADER + " must be like '" + Release.CURRENT + "'");
    return release;
  }
}
