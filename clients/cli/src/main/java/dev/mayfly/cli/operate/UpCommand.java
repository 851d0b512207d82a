package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.Errors;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.cluster.Role;
import dev.mayfly.http.Durations;
import dev.mayfly.scheduler.api.MemorySizes;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mayfly up}. */
@Command(
    description = "Start a cluster on this machine, and return when it is ready.",
    sortOptions = false)
public final class UpCommand extends ReportingCommand {
  /** A file that is there from {@code up} until {@code down}, and so also after a reboot. */
  static final String OPTIONS_STAND = "options-stand";

  @Spec private CommandSpec command;

  @Option(names = "--schedulers", paramLabel = "N", description = "1, 3 or 5 (default: 3).")
  private @Nullable Integer schedulers;

  @Option(names = "--hosts", paramLabel = "N", description = "Host agents (default: 1).")
  private int hosts = 1;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "SQL gateways, 0 to 8 (default: 1).")
  private int gateways = 1;

  @Option(
      names = "--storage-nodes",
      paramLabel = "N",
      description = "1 for the bundled store (the default), or 4 to 16 to replicate with MinIO.")
  private @Nullable Integer storageNodes;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description =
          "The most workers that run tasks at once (default: one a core, as memory allows).")
  private @Nullable Integer workers;

  @Option(
      names = "--worker-sizes",
      split = ",",
      paramLabel = "SIZE",
      description =
          "Their memory, such as 1GB,2GB,8GB. A task that runs out moves up (default: 2GB).")
  private @Nullable List<String> workerSizes;

  @Option(names = "--lifetime", paramLabel = "TIME", description = "Of a worker (default: 10m).")
  private @Nullable String lifetime;

  @Option(
      names = "--faults",
      paramLabel = "RATE",
      description = "The share of invocations that go wrong, such as 5%% (default: none).")
  private @Nullable String faults;

  @Option(
      names = "--profile",
      paramLabel = "aws|FILE",
      description = "The limits of Lambda and S3, or a profile for the platform.")
  private @Nullable Path profile;

  @Option(
      names = "--storage-profile",
      paramLabel = "FILE",
      description = "The bundled store's fault profile.")
  private @Nullable Path storageProfile;

  @Option(names = "--seed", paramLabel = "N", description = "Seeds the faults.")
  private @Nullable Long seed;

  @Option(names = "--tls", description = "Generate a certificate, and use TLS everywhere.")
  private boolean tls;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of 32 ports (default: a free block).")
  private int basePort;

  @Option(
      names = "--storage-host",
      paramLabel = "ADDRESS",
      description = "An IPv4 address of this machine for MinIO, in place of loopback.")
  private @Nullable String storageHost;

  @Mixin private ExternalStoreOptions external;

  @Option(
      names = "--set",
      paramLabel = "ROLE.OPTION=VALUE",
      description = "Pass an option to a role, such as scheduler.lease=5s.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Override
  protected boolean run() throws IOException {
    Path mark = folder().resolve(OPTIONS_STAND);
    Optional<LocalCluster> earlier = LocalCluster.find(folder());
    ClusterSpec spec =
        earlier.isPresent() && Files.exists(mark) && !hasOptions() ? earlier.get().spec() : spec();
    if (PrepareCommand.isDue()) {
      terminal().note("training the start-up caches, once; this can take half a minute");
    }
    Thread caching = Thread.startVirtualThread(this::cacheThisCommand);
    LocalCluster cluster = LocalCluster.up(folder(), spec);
    List<NodeStatus> nodes = cluster.nodes();
    try {
      caching.join();
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    }
    cluster.detach();
    letOptionsStand(folder());
    if (cluster.storageIsOneProcess()) {
      terminal()
          .note(
              "in a container MinIO takes no peers on loopback, so one process serves all "
                  + spec.storageNodes()
                  + " erasure-coded folders; --storage-host gives each its own");
    }
    List<String> lines = new ArrayList<>(NodesCommand.table(nodes));
    if (isCurrent()) {
      nodes.stream()
          .filter(node -> node.role().equals("gateway"))
          .forEach(node -> lines.add("SQL clients connect to " + node.address()));
      lines.add("ready in " + folder() + ", for up to " + Amounts.count(spec.workers(), "worker"));
    }
    cluster.requireNotShutDown();
    report(nodes, lines);
    return true;
  }

  static void letOptionsStand(Path folder) throws IOException {
    Files.write(folder.resolve(OPTIONS_STAND), new byte[0]);
  }

  /** A cluster that has lost history stays up, since it must run for the loss to be accepted. */
  private boolean isCurrent() throws IOException {
    try {
      api().requireCurrent();
    } catch (RefusedException e) {
      terminal().note("the cluster runs, but refuses requests: " + e.getMessage());
      return false;
    } catch (UnavailableException e) {
      terminal().note("could not check that the bucket is current: " + e.getMessage());
    }
    return true;
  }

  /** Whether the command line says anything about the cluster. */
  private boolean hasOptions() {
    return command.commandLine().getParseResult().matchedOptions().stream()
        .anyMatch(
            option ->
                option.userObject() instanceof Field field
                    && List.of(UpCommand.class, ExternalStoreOptions.class)
                        .contains(field.getDeclaringClass()));
  }

  private ClusterSpec spec() throws IOException {
    ClusterSpec.Builder spec =
        ClusterSpec.builder().hosts(hosts).gateways(gateways).basePort(basePort);
    LocalCluster.find(folder()).map(LocalCluster::spec).ifPresent(spec::shapedLike);
    if (storageNodes != null && external.store().isPresent()) {
      throw new IllegalArgumentException("give --storage-nodes or --storage-endpoint, not both");
    }
    Optional.ofNullable(schedulers).ifPresent(spec::schedulers);
    Optional.ofNullable(storageNodes).ifPresent(spec::storageNodes);
    Optional.ofNullable(storageHost).ifPresent(spec::storageHost);
    external.store().ifPresent(spec::externalStore);
    Optional.ofNullable(workers).ifPresent(spec::workers);
    spec.roomForLostWorkers();
    if (workerSizes != null) {
      spec.workerSizes(workerSizes.stream().map(MemorySizes::parse).toList());
    }
    Optional.ofNullable(lifetime).map(Durations::parse).ifPresent(spec::lifetime);
    Optional.ofNullable(faults).ifPresent(spec::faults);
    Optional.ofNullable(seed).ifPresent(spec::seed);
    if (profile != null) {
      spec.profile(profile);
    }
    if (storageProfile != null) {
      spec.storageProfile(storageProfile.toRealPath());
    }
    if (tls) {
      spec.tls(true);
    }
    settings.forEach(
        (setting, value) -> {
          String[] parts = setting.split("\\.", 2);
          if (parts.length < 2) {
            throw new IllegalArgumentException("--set " + setting + " does not start with ROLE.");
          }
          spec.option(Role.named(parts[0]), parts[1], value);
        });
    return spec.build();
  }

  private void cacheThisCommand() {
    try {
      PrepareCommand.cacheCommands();
    } catch (IOException e) {
      terminal().note("commands will start slowly: " + Errors.describe(e));
    }
  }
}
