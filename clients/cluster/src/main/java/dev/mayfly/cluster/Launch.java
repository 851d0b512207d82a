package dev.mayfly.cluster;

import dev.mayfly.client.Profile;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.http.ClearText;
import dev.mayfly.storage.minio.StorageNodes;
import dev.mayfly.storage.s3.ScratchBuckets;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One run of {@code up}: prepares a folder, or checks the one that is there, and starts it. */
record Launch(Path folder, ClusterSpec spec) {
  static final String LOCK = "up.lock";
  private static final String FIRST_LOCK = "first-up.lock";
  private static final RetryLimits EXTERNAL_STORE =
      new RetryLimits(Duration.ofSeconds(3), Duration.ofSeconds(5));

  LocalCluster run() throws IOException {
    if (spec.storageHost() != null && !spec.tls()) {
      ClearText.refusePlainOn(spec.storageHost(), "give a new cluster --tls", System.getenv());
    }
    if (spec.storageNodes() > 1) {
      Minio.require(Installation.find());
    }
    if (!Files.isDirectory(folder)) {
      Files.createDirectories(folder);
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    }
    try (CommandLock _ = CommandLock.take(folder.resolve(LOCK), "the cluster")) {
      Optional<Topology> earlier = Topology.read(folder);
      if (earlier.isPresent() && Secrets.existIn(folder)) {
        requireCompatible(earlier.get());
        return start(earlier.get().with(spec));
      }
      if (earlier.stream()
          .flatMap(topology -> topology.nodes().stream())
          .anyMatch(node -> Files.exists(folder.resolve(node.name())))) {
        throw new IOException(
            "%s is missing, and the cluster in %s cannot start without it; restore it from a backup. If that cluster never started, delete its folder"
                .formatted(Secrets.FILE, folder));
      }
      if (earlier.isEmpty() && Files.exists(folder.resolve(Profile.FILE))) {
        throw new IOException(folder + " belongs to a cluster that runs elsewhere");
      }
      if (spec.basePort() != 0) {
        return create(new Ports(spec.basePort()));
      }
      try (Ports.Claim claim = Ports.claim()) {
        return create(claim.ports());
      }
    }
  }

  /** A first {@code up} that finds a node stopped deletes the cluster, even one that is in use. */
  static void awaitFirstUp(Path folder) throws IOException {
    if (Files.exists(folder.resolve(FIRST_LOCK))) {
      CommandLock.take(folder.resolve(FIRST_LOCK), "the cluster").close();
    }
  }

  private void requireCompatible(Topology earlier) throws IOException {
    if (earlier.spec().schedulers() == 3 && spec.schedulers() == 5) {
      throw new IOException(
          folder
              + " holds a cluster of three schedulers; while it runs, 'mayfly member grow' adds"
              + " two");
    }
    if (!earlier.spec().shape().equals(spec.shape())) {
      throw new IOException(
          "%s holds the data of a cluster with %s; use another folder for one with %s"
              .formatted(folder, earlier.spec().shape(), spec.shape()));
    }
    if (spec.basePort() != 0 && spec.basePort() != earlier.ports().base()) {
      throw new IOException(
          "the ports of %s are fixed, from %d".formatted(folder, earlier.ports().base()));
    }
    boolean running =
        new LocalCluster(folder, earlier).processes().stopped().size() < earlier.nodes().size();
    if (running && !earlier.spec().runsAs(spec)) {
      throw new IOException(
          "the cluster in " + folder + " is running with other options; run 'mayfly down' first");
    }
  }

  private LocalCluster create(Ports ports) throws IOException {
    Topology topology = Topology.of(ports, spec);
    ClusterSpec.ExternalStore external = spec.externalStore();
    String front = spec.storageFront();
    StorageSettings storage =
        external == null
            ? Secrets.newStore(
                front == null ? topology.urls(Role.STORAGE) : List.of(URI.create(front)),
                spec.storageNodes() > 1 ? StoreKind.MINIO : StoreKind.BUNDLED)
            : Secrets.existingStore(external);
    if (topology.nodes(Role.STORAGE).size() > 1 && folder.toUri().getRawPath().contains("%")) {
      // Its nodes name each other's folders by URL, and never find one that needs escaping.
      throw new IOException(
          "MinIO's nodes need a path without spaces or special characters, unlike " + folder);
    }
    // Before anything is recorded, so that a wrong port, address or key can still be corrected.
    Nodes.requireFreePorts(topology.nodes());
    if (external != null) {
      ensureBucket(storage, EXTERNAL_STORE);
    }
    List<Path> created =
        Stream.concat(
                Stream.of(
                    Secrets.FILE,
                    Profile.FILE,
                    Users.FILE,
                    Users.NAMES_FILE,
                    Users.KNOWN_FILE,
                    Users.IMPORTED_FILE,
                    Nodes.PID_FOLDER,
                    Certificates.FOLDER,
                    Topology.FILE),
                topology.nodes().stream().map(Topology.Node::name))
            .map(folder::resolve)
            .filter(Files::notExists)
            .toList();
    try (CommandLock _ = CommandLock.take(folder.resolve(FIRST_LOCK), "the cluster")) {
      topology.write(folder);
      Secrets.generate(
          folder,
          topology.urls(Role.SCHEDULER),
          storage,
          spec.tls() ? certifiedHosts(topology) : List.of());
      if (spec.gateways() > 0) {
        Profile.read(folder).planningAt(topology.urls(Role.GATEWAY)).write(folder);
      }
      return start(topology);
    } catch (IOException | RuntimeException e) {
      // It never took a job, so it should not bind the next try to its options. The logs stay.
      // But an exit would cut that short, and a whole cluster is one that the next try goes on
      // with.
      for (Path path : isExiting() ? List.<Path>of() : created) {
        deleteTree(path);
      }
      throw e;
    }
  }

  /** The JVM shows that only by refusing to change its hooks. */
  private static boolean isExiting() {
    try {
      var _ = Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException exiting) {
      return true;
    }
  }

  private static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> tree = Files.walk(root)) {
        for (Path path : tree.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private static List<String> certifiedHosts(Topology topology) {
    return Stream.concat(Stream.of("localhost"), topology.nodes().stream().map(Topology.Node::host))
        .toList();
  }

  private LocalCluster start(Topology topology) throws IOException {
    topology.write(folder);
    LocalCluster cluster = new LocalCluster(folder, topology);
    Nodes.Choice stopped =
        () -> {
          List<Topology.Node> nodes = cluster.processes().stopped();
          if (nodes.size() == topology.nodes().size()) {
            cluster.stopWithThisJvm();
          }
          return nodes;
        };
    try {
      cluster
          .processes()
          .start(
              stopped,
              stillRunning -> {
                StorageSettings storage = StorageSettings.fromEnvironment(Secrets.read(folder));
                ensureBucket(storage, RetryLimits.DEFAULT);
                if (spec.externalStore() != null) {
                  var _ = StorageNodes.requireSyncing(storage);
                }
                cluster.leader(stillRunning);
                if (spec.worker() == null) {
                  // Jobs already run, but only now as fast as they will.
                  var _ = Installation.find().prepareWorkers();
                }
              });
    } catch (IOException | RuntimeException e) {
      cluster.detach();
      throw e;
    }
    return cluster;
  }

  private void ensureBucket(StorageSettings settings, RetryLimits patience) throws IOException {
    int scratchBuckets = spec.scratchBuckets();
    ScratchBuckets.check(settings, scratchBuckets);
    try (RemoteStore store = Stores.open(settings, patience)) {
      store.ensureBuckets(scratchBuckets);
    }
  }
}
