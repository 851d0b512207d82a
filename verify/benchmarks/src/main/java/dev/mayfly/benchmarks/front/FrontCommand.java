package dev.mayfly.benchmarks.front;

import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a front until it is killed. */
@Command(
    name = "front",
    description =
        "Serves full-size's input to one machine of a fleet, and passes other requests to the"
            + " store.")
public final class FrontCommand implements Callable<Integer> {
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
      names = "--share",
      description =
          "This machine's part of S3's request rates. Default: 1. With 0, input has no limits and"
              + " no latency.")
  private double share = 1;

  @Option(
      names = "--connection-mib",
      defaultValue = S3Limits.CONNECTION_MIB,
      description =
          "The MiB/s of input on one connection, or 0 for no limit. Default: ${DEFAULT-VALUE}.")
  private double connectionMib;

  @Override
  public Integer call() throws IOException, InterruptedException {
    S3Limits limits = share == 0 ? null : new S3Limits(share, connectionMib);
    try (Front front = new Front(new InetSocketAddress(bind, port), limits, () -> store)) {
      System.out.println("ready " + front.uri());
      Thread.currentThread().join();
    }
    return 0;
  }
}
