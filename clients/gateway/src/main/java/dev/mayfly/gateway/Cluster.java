package dev.mayfly.gateway;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.SignedIn;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * How a gateway and its planners reach the cluster.
 *
 * @param own a client with the gateways' secret alone, which is good only for housekeeping
 */
record Cluster(MayflyClient own, String secret) {
  static Cluster connect(List<URI> schedulers, Map<String, String> environment) throws IOException {
    String secret = environment.getOrDefault(SignedIn.GATEWAY_VARIABLE, "");
    if (secret.isEmpty()) {
      throw new IllegalArgumentException(
          "the environment variable " + SignedIn.GATEWAY_VARIABLE + " is not set");
    }
    return new Cluster(
        MayflyClient.connectNearby(new Profile(schedulers, secret, environment), WaitLimits.BRIEF),
        secret);
  }

  MayflyClient actingFor(String token) {
    MayflyClient client = own.actingFor(token, secret);
    client.api().expectRestart();
    return client;
  }

  /** Returns once storage and the leader have both answered. */
  void probe() throws IOException {
    var _ = own.store().head(GatewayKeys.RESULTS + "probe");
    var _ = own.api().cluster();
  }

  /** Leaves out the secret. */
  @Override
  public String toString() {
    return "Cluster";
  }
}
