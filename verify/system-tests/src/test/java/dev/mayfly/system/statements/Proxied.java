package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.statements.EarlierTry;
import dev.mayfly.statements.PreparedChange;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.HttpProxy.Fate;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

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

  /** The same before a later phase of that job starts, where the first has the number 0. */
  Proxied overtakenInPhase(int phase, Analyst rival, String statement) {
    AtomicInteger plans = new AtomicInteger();
    proxy.follow(
        request -> {
          if (request.matches(PLAN) && plans.getAndIncrement() == phase) {
            rival.run(statement);
          }
          return Fate.PASS;
        });
    return this;
  }

  /**
   * Starts a file whose sender goes after the first phase, as a killed command does. Returns its
   * job.
   */
  static String leftAfterAPhase(TestCluster cluster, Analyst sql, String file) throws IOException {
    Thread sender = Thread.currentThread();
    AtomicReference<@Nullable String> job = new AtomicReference<>();
    try (Proxied killed = to(cluster)) {
      var _ =
          killed.proxy.once(
              "GET /v1/jobs/.*/phase.*",
              _ -> {
                sender.interrupt();
                return Fate.PASS;
              });
      PreparedChange change =
          killed.as(sql).statements().prepareAll(file, sql.session()).getFirst().asChange();
      assertThatThrownBy(() -> change.start(EarlierTry.NONE, plain -> plain, job::set))
          .isInstanceOf(InterruptedIOException.class);
      var _ = Thread.interrupted();
    }
    return Objects.requireNonNull(job.get());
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
