package dev.mayfly.system.statements;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.HttpProxy.Fate;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.util.List;

/** The administrator's client, with a proxy between it and the scheduler. */
record Proxied(HttpProxy proxy, Profile profile, MayflyClient client) implements AutoCloseable {
  static final String PLAN = "PUT /v1/jobs/.*/plan.*";

  static Proxied to(TestCluster cluster) throws IOException {
    var proxy = new HttpProxy();
    Profile direct = cluster.nodes().profile();
    var profile =
        new Profile(
            List.of(proxy.forwardTo(direct.schedulers().getFirst())),
            direct.token(),
            direct.environment());
    return new Proxied(proxy, profile, MayflyClient.connect(profile));
  }

  /** Has a rival commit after this client's next job is planned, and before it starts. */
  Proxied overtakenBy(Analyst rival, String statement) {
    var _ =
        proxy.once(
            PLAN,
            _ -> {
              rival.run(statement);
              return Fate.PASS;
            });
    return this;
  }

  Analyst as(Analyst direct) {
    return new Analyst(new Statements(client), direct.session());
  }

  @Override
  public void close() throws IOException {
    client.close();
    proxy.close();
  }
}
