package dev.mayfly.benchmarks.front;

import dev.mayfly.cluster.Secrets;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a front until it is killed. */
@Command(
    name = "front",
    description =
        "Serves full-size's input to one machine of a fleet, and passes other requests to the"
            + " store.")
public final class FrontCommand implements Callable<Integer> {
  private static final Duration KEEPER_ANSWERS_IN = Duration.ofMillis(100);

  @Option(names = "--bind", description = "Default: ${DEFAULT-VALUE}.")
  private String bind = "127.0.0.1";

  @Option(names = "--port", required = true)
  private int port;

  @Option(
      names = "--store",
      paramLabel = "URL",
      split = ",",
      required = true,
      description = "The real store's nodes.")
  private List<URI> store;

  @Option(
      names = "--shards",
      description =
          "The nodes are bundled stores, each for a part of the keys, and get S3's latency here.")
  private boolean sharded;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      required = true,
      description = "The cluster's secrets. If they have a key, it speaks TLS on both sides.")
  private Path cluster;

  @Option(
      names = "--rates-at",
      paramLabel = "HOST",
      description =
          "The machine whose front, on the same port, keeps S3's request rates for the whole fleet."
              + " Default: this front keeps them.")
  private @Nullable String keeperHost;

  @Option(
      names = "--connection-mib",
      defaultValue = S3Limits.CONNECTION_MIB,
      description =
          "The MiB/s of input on one connection, or 0 for no limit. Default: ${DEFAULT-VALUE}.")
  private double connectionMib;

  @Override
  public Integer call() throws IOException, InterruptedException {
    S3Limits limits = new S3Limits(1, connectionMib);
    Rates rates =
        keeperHost == null
            ? Rates.of(limits)
            : RateKeeper.at(new InetSocketAddress(keeperHost, port), KEEPER_ANSWERS_IN);
    Tls tls = Tls.fromEnvironment(Secrets.read(cluster));
    var setup =
        new Front.Setup(limits, rates, rates, Throttle.NONE, sharded, tls.keystore() != null);
    var address = new InetSocketAddress(bind, port);
    try (RateKeeper _ = keeperHost == null ? new RateKeeper(address, rates) : null;
        Front front = new Front(address, setup, Front.Locator.of(store, tls))) {
      System.out.println("ready " + front.uri());
      Thread.currentThread().join();
    }
    return 0;
  }
}
