package dev.mayfly.gateway;

import dev.mayfly.catalogs.Connections;
import dev.mayfly.catalogs.sending.Courier;
import dev.mayfly.gateway.flow.Cursors;
import dev.mayfly.gateway.flow.PagesAhead;
import dev.mayfly.gateway.flow.ResultPages;
import dev.mayfly.gateway.flow.StatementFlow;
import dev.mayfly.gateway.iceberg.IcebergCatalog;
import dev.mayfly.gateway.planning.Planners;
import dev.mayfly.gateway.planning.PlanningTime;
import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.http.Carriers;
import dev.mayfly.http.Durations;
import dev.mayfly.http.HttpServer;
import dev.mayfly.http.LogRotation;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.http.ClearText;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The gateway's process. It holds no promise, so it has no shutdown procedure. */
@Command(
    name = "mayfly gateway",
    showDefaultValues = true,
    sortOptions = false,
    description = "Run SQL for Trino's clients.",
    footer = "%nIt needs MAYFLY_GATEWAY_SECRET and the MAYFLY_STORAGE_* variables.")
public final class GatewayMain {
  @Option(
      names = "--schedulers",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The API of each scheduler.")
  private List<URI> schedulers = new ArrayList<>();

  @Option(names = "--bind", description = "The address to listen on. Any but loopback needs TLS.")
  private String bind = "127.0.0.1";

  @Option(names = "--port", description = "The port to listen on.")
  private int port = 8080;

  @Option(names = "--planners", description = "How many statements are planned at once.")
  private int planners = 4;

  @Option(names = "--planning-time", description = "How long planning a statement may take.")
  private Duration planningTime = Duration.ofMinutes(1);

  @Option(names = "--planning-memory-mb", description = "The heap of each planner.")
  private int planningMemoryMb = 1024;

  @Option(names = "--result-lifetime", description = "How long a query's rows can be fetched.")
  private Duration resultLifetime = Duration.ofHours(1);

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  private GatewayMain() {}

  public static void main(String[] arguments) {
    LogRotation.start();
    Carriers.watch();
    var gateway = new GatewayMain();
    try {
      if (!CommandLine.printHelpIfRequested(
          new CommandLine(gateway)
              .registerConverter(Duration.class, Durations::parse)
              .parseArgs(arguments))) {
        System.out.println("ready " + gateway.start(System.getenv()).uri());
      }
    } catch (CommandLine.ParameterException | IllegalArgumentException | IOException e) {
      System.err.println("mayfly gateway: " + e.getMessage());
      System.exit(e instanceof IOException ? 1 : 2);
    }
  }

  private HttpServer start(Map<String, String> environment) throws IOException {
    if (planners < 1
        || planningMemoryMb < 32
        || !planningTime.isPositive()
        || !resultLifetime.isPositive()) {
      throw new IllegalArgumentException(
          "it needs a planner of at least 32 MB, and times above zero");
    }
    var tls = Tls.fromEnvironment(environment).serverContext();
    if (tls == null && !ClearText.isLoopback(bind)) {
      throw new IllegalArgumentException(
          "tokens would cross the network in the clear on " + bind + "; set " + Tls.KEYSTORE);
    }
    Cluster cluster = Cluster.connect(schedulers, environment);
    var cursors = new Cursors(cluster.secret(), cluster.own().store());
    var planning =
        new Planners(
            PlannerMain.command(planningMemoryMb, schedulers),
            planners,
            planningTime,
            new PlanningTime(cluster::probe));
    var flow =
        new StatementFlow(
            cursors, planning, new PagesAhead(new ResultPages(cluster.own().store())));
    var iceberg =
        new IcebergCatalog(cluster.own().store(), StorageSettings.fromEnvironment(environment));
    HttpServer server =
        HttpServer.start(
            HttpServer.Options.of("the gateway", bind, port)
                .withTls(tls)
                .withMaxHeadBytes(ClientStatement.MOST_HEADER_BYTES),
            new Reception(
                cluster,
                new Routes(
                    cursors,
                    flow,
                    new Handovers(planning),
                    iceberg,
                    new Connections(environment),
                    schedulers.getFirst().resolve("/"),
                    tls != null)));
    planning.warmUp();
    Handovers.warmUp();
    var courier =
        new Courier(new Connections(environment), cluster.own().store(), Clock.systemUTC());
    new Housekeeping(
            cluster.own(),
            resultLifetime,
            new Adoptions(cluster, planning),
            new OutsideErrands(cluster.own(), courier),
            new Tending(cluster, planning))
        .start();
    return server;
  }
}
