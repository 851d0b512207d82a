package dev.mayfly.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.mayfly.http.Durations;
import dev.mayfly.scheduler.api.MemorySizes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What to start.
 *
 * @param storageNodes one for the bundled store, 4 to 16 for MinIO, none for an external store
 * @param storageHost the address of this machine that MinIO listens on, or null for loopback
 * @param storageFront a proxy through which everyone reaches the cluster's own store, or null
 * @param basePort the first of {@link Ports#BLOCK} ports, or zero to find a free block
 * @param options each role's command-line options, by name without the dashes
 * @param javaOptions each role's JVM options, after the usual ones
 * @param worker the command that hosts run for each sandbox, or null for the installation's
 */
public record ClusterSpec(
    int schedulers,
    int hosts,
    int gateways,
    int storageNodes,
    @Nullable String storageHost,
    @Nullable String storageFront,
    @Nullable ExternalStore externalStore,
    boolean tls,
    int basePort,
    Map<Role, Map<String, String>> options,
    Map<Role, List<String>> javaOptions,
    @Nullable List<String> worker) {

  /** The profile with the real services' limits. */
  public static final Path AWS = Path.of("aws");

  private static final int MAX_HOSTS = 64;
  private static final int MAX_GATEWAYS = 8;
  private static final long WORKER_BYTES = 2L << 30;

  /** An S3 service that someone else runs. Its keys come from this process's environment. */
  public record ExternalStore(List<String> endpoints, String bucket, String region) {}

  public ClusterSpec {
    require(
        List.of(1, 3, 5).contains(schedulers),
        "a cluster has 1, 3 or 5 schedulers, not " + schedulers);
    require(
        schedulers < 5 || Ports.fitBesideFiveSchedulers(storageNodes, gateways),
        "beside five schedulers, a local cluster has ports for 8 storage nodes and 7 gateways");
    require(hosts >= 1 && hosts <= MAX_HOSTS, "a cluster has 1 to 64 hosts, not " + hosts);
    require(
        gateways >= 0 && gateways <= MAX_GATEWAYS,
        "a cluster has 0 to 8 gateways, not " + gateways);
    require(
        externalStore != null || storageNodes == 1 || (storageNodes >= 4 && storageNodes <= 16),
        "a cluster has 1 storage node, or 4 to 16 to replicate, not " + storageNodes);
    require(storageHost == null || storageNodes > 1, "only MinIO's nodes take an address");
    require(
        basePort == 0 || (basePort > 0 && basePort + Ports.BLOCK <= 65_536),
        basePort + " cannot be the first of " + Ports.BLOCK + " ports");
    require(
        storageNodes == 1 || !options.getOrDefault(Role.STORAGE, Map.of()).containsKey("profile"),
        "only the bundled store takes a fault profile");
  }

  /** Starts from the production defaults, with a worker for each core that memory allows. */
  public static Builder builder() {
    return new Builder().workers(defaultWorkers()).lifetime(Duration.ofMinutes(10));
  }

  /** The most workers that run tasks at once. */
  public int workers() {
    return Math.min(
        Integer.parseInt(optionsOf(Role.PLATFORM).getOrDefault("workers", "0")),
        Integer.parseInt(optionsOf(Role.SCHEDULER).getOrDefault("slots", "0")));
  }

  int scratchBuckets() {
    String count = optionsOf(Role.SCHEDULER).getOrDefault("scratch-buckets", "0");
    require(count.matches("[0-9]{1,9}"), "the number of scratch buckets can't be '" + count + "'");
    return Integer.parseInt(count);
  }

  Map<String, String> optionsOf(Role role) {
    return options.getOrDefault(role, Map.of());
  }

  /** Whether both start the same processes in one folder, whose ports are fixed. */
  boolean runsAs(ClusterSpec other) {
    return other.equals(with(schedulers, other.basePort));
  }

  ClusterSpec withSchedulers(int count) {
    return with(count, basePort);
  }

  private ClusterSpec with(int schedulerCount, int firstPort) {
    return new ClusterSpec(
        schedulerCount,
        hosts,
        gateways,
        storageNodes,
        storageHost,
        storageFront,
        externalStore,
        tls,
        firstPort,
        options,
        javaOptions,
        worker);
  }

  /** The part that a folder's data depends on, and so cannot change, as an error says it. */
  String shape() {
    return "--schedulers %d, %s and %s"
        .formatted(
            schedulers,
            externalStore == null
                ? "--storage-nodes "
                    + storageNodes
                    + (storageHost == null ? "" : " on " + storageHost)
                : "the bucket " + externalStore.bucket() + " at " + externalStore.endpoints(),
            tls ? "TLS" : "no TLS");
  }

  private static int defaultWorkers() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
        memory / WORKER_BYTES, 2, Math.max(2, Runtime.getRuntime().availableProcessors()));
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /** Collects a specification. A later setting replaces an earlier one. */
  public static final class Builder {
    private final Map<Role, Map<String, String>> options = new EnumMap<>(Role.class);
    private final Map<Role, List<String>> javaOptions = new EnumMap<>(Role.class);
    private int schedulers = 3;
    private int hosts = 1;
    private int gateways;
    private int storageNodes = 1;
    private @Nullable String storageHost;
    private @Nullable ExternalStore externalStore;
    private @Nullable String storageFront;
    private boolean tls;
    private int basePort;
    private @Nullable List<String> worker;

    private Builder() {}

    /** Takes the settings that cannot change once a folder holds data. */
    public Builder shapedLike(ClusterSpec earlier) {
      schedulers = earlier.schedulers;
      storageNodes = earlier.storageNodes;
      storageHost = earlier.storageHost;
      externalStore = earlier.externalStore;
      tls = earlier.tls;
      return this;
    }

    public Builder schedulers(int count) {
      schedulers = count;
      return this;
    }

    public Builder hosts(int count) {
      hosts = count;
      return this;
    }

    public Builder gateways(int count) {
      gateways = count;
      return this;
    }

    public Builder storageNodes(int count) {
      storageNodes = count;
      externalStore = null;
      return this;
    }

    /** Has MinIO listen on this IP address, where other machines may be able to reach it. */
    public Builder storageHost(String address) {
      storageHost = address;
      return this;
    }

    public Builder storageFront(URI proxy) {
      storageFront = proxy.toString();
      return this;
    }

    public Builder externalStore(ExternalStore store) {
      storageNodes = 0;
      externalStore = store;
      return this;
    }

    public Builder tls(boolean on) {
      tls = on;
      return this;
    }

    public Builder basePort(int port) {
      basePort = port;
      return this;
    }

    /** Sets both the platform's concurrency and the scheduler's slots. */
    public Builder workers(int count) {
      require(count >= 1, "a cluster needs at least one worker");
      return platformOption("workers", "" + count).schedulerOption("slots", "" + count);
    }

    /** Lets the platform run a tenth more, so that a frozen worker can be replaced at once. */
    public Builder roomForLostWorkers() {
      int slots =
          Integer.parseInt(
              options.getOrDefault(Role.SCHEDULER, Map.of()).getOrDefault("slots", "0"));
      return platformOption("workers", "" + (slots + Math.ceilDiv(slots, 10)));
    }

    public Builder lifetime(Duration cap) {
      require(cap.isPositive(), "a worker's lifetime must be more than zero");
      String text = Durations.format(cap);
      return platformOption("lifetime", text).schedulerOption("lifetime", text);
    }

    /** Deploys a function for each of these sizes, in megabytes. */
    public Builder workerSizes(Collection<Integer> sizesMb) {
      require(!sizesMb.isEmpty(), "a cluster needs at least one size of worker");
      List<String> functions =
          sizesMb.stream()
              .distinct()
              .sorted()
              .map(
                  size ->
                      "mayfly-worker-"
                          + MemorySizes.format(size).toLowerCase(Locale.ROOT)
                          + "="
                          + size)
              .toList();
      return platformOption("function-memory-mb", String.join(",", functions))
          .schedulerOption("function", String.join("MB,", functions) + "MB");
    }

    /** Sets the share of invocations that go wrong, such as {@code 5%}. */
    public Builder faults(String rate) {
      return platformOption("faults", rate);
    }

    /** Seeds the faults of the platform and of the bundled store. */
    public Builder seed(long seed) {
      return platformOption("seed", "" + seed).option(Role.STORAGE, "seed", "" + seed);
    }

    /**
     * Gives the platform a profile. The name {@code aws} stands for Lambda's limits, and gives the
     * bundled store those of S3.
     */
    public Builder profile(Path file) throws IOException {
      return file.equals(AWS)
          ? platformOption("profile", AWS.toString()).option(Role.STORAGE, "aws", "")
          : platformOption("profile", file.toRealPath().toString());
    }

    /** Gives the bundled store a fault profile. */
    public Builder storageProfile(Path file) {
      return option(Role.STORAGE, "profile", file.toAbsolutePath().toString());
    }

    public Builder schedulerOption(String name, String value) {
      return option(Role.SCHEDULER, name, value);
    }

    public Builder platformOption(String name, String value) {
      return option(Role.PLATFORM, name, value);
    }

    public Builder worker(List<String> command) {
      worker = List.copyOf(command);
      return this;
    }

    public Builder hostOption(String name, String value) {
      return option(Role.HOST, name, value);
    }

    /**
     * Passes {@code --NAME VALUE} to a role's processes, or {@code --NAME} if the value is empty.
     * In the value, <code>{name}</code> stands for each node's own name.
     */
    public Builder option(Role role, String name, String value) {
      options.computeIfAbsent(role, _ -> new TreeMap<>()).put(name.replaceFirst("^--", ""), value);
      return this;
    }

    /** Passes options to a role's JVMs. */
    public Builder javaOptions(Role role, String... added) {
      Stream.of(added).forEach(javaOptions.computeIfAbsent(role, _ -> new ArrayList<>())::add);
      return this;
    }

    public ClusterSpec build() {
      Map<Role, Map<String, String>> copied = new EnumMap<>(Role.class);
      options.forEach((role, values) -> copied.put(role, new TreeMap<>(values)));
      Map<Role, List<String>> java = new EnumMap<>(Role.class);
      javaOptions.forEach((role, values) -> java.put(role, List.copyOf(values)));
      return new ClusterSpec(
          schedulers,
          hosts,
          gateways,
          storageNodes,
          storageHost,
          storageFront,
          externalStore,
          tls,
          basePort,
          copied,
          java,
          worker);
    }
  }
}
