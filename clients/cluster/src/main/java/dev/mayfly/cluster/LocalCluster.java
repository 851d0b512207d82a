package dev.mayfly.cluster;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.cluster.Topology.Node;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.scheduler.api.WholeReplies;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.minio.StorageNodes;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The processes of one cluster folder. Thread-safe.
 *
 * <p>A cluster from {@link #up} stops when this JVM exits, unless it is {@link #detach detached}.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration ELECTION = Duration.ofSeconds(60);
  private static final Duration CATCHING_UP = Duration.ofMinutes(2);

  private final Path folder;
  private volatile Topology topology;
  private volatile Nodes nodes;
  private final Thread stopOnExit = new Thread(this::stopForExit, "stop-cluster");
  private @Nullable MayflyClient client;
  private @Nullable SchedulerApi members;

  LocalCluster(Path folder, Topology topology) {
    this.folder = folder;
    this.topology = topology;
    this.nodes = new Nodes(new CommandLines(Installation.find(), folder, topology));
  }

  /**
   * Starts every node that is not running, and returns when the cluster takes jobs. A folder that
   * held a cluster keeps its data, secrets and ports. A failure leaves nothing new running.
   */
  public static LocalCluster up(Path folder, ClusterSpec spec) throws IOException {
    return new Launch(folder.toAbsolutePath().normalize(), spec).run();
  }

  /** Takes charge of the cluster in a folder, whether or not it is running. */
  public static LocalCluster open(Path folder) throws IOException {
    return find(folder)
        .orElseThrow(
            () ->
                new IOException(
                    "there is no local cluster in " + folder + "; start one with 'mayfly up'"));
  }

  /** As {@link #open}, if {@link #up} ever made a cluster in the folder. */
  public static Optional<LocalCluster> find(Path folder) throws IOException {
    Path absolute = folder.toAbsolutePath().normalize();
    return Topology.read(absolute).map(topology -> new LocalCluster(absolute, topology));
  }

  /**
   * Whether a folder holds a local cluster of which nothing runs. Whatever answers at its ports is
   * then another cluster, such as the one that the folder was copied from. It is quick.
   */
  public static boolean isShutDown(Path folder) throws IOException {
    boolean local =
        Files.isDirectory(folder.resolve(Nodes.PID_FOLDER))
            || Files.exists(folder.resolve(Topology.FILE));
    return local && !Nodes.anyRuns(folder);
  }

  /** Waits for any {@link #down} that is under way, and throws if one has ended this cluster. */
  public void requireNotShutDown() throws IOException {
    NodeLocks.holding(
        folder,
        topology.nodes(),
        () -> {
          if (isShutDown(folder)) {
            throw new IOException("another command has stopped the cluster in " + folder);
          }
        });
  }

  /** What commands take as {@code --cluster}. */
  public Path folder() {
    return folder;
  }

  /** What it was last started with. */
  public ClusterSpec spec() {
    return topology.spec();
  }

  /**
   * Whether one MinIO process, {@code storage-1}, serves every storage folder, as {@code drive-1}
   * and up in its own. That survives the loss of a folder, but not of the process.
   */
  public boolean storageIsOneProcess() {
    return topology.oneMinio();
  }

  /** The administrator's profile. */
  public Profile profile() throws IOException {
    return Profile.read(folder);
  }

  /** The administrator's client. It is shared, and closed with the cluster. */
  public synchronized MayflyClient client() throws IOException {
    if (client == null) {
      client = MayflyClient.connect(profile());
    }
    return client;
  }

  /** The cluster's secrets, as the environment variables that its processes read. */
  public Map<String, String> environment() throws IOException {
    return Secrets.read(folder);
  }

  /** Adds a trusted user, and returns the token. */
  public String addUser(String name, boolean admin) throws IOException {
    return addUser(name, admin ? Trust.ADMIN : Trust.TRUSTED);
  }

  /** Adds a user, who gets whatever the name already has, and returns the token. */
  public String addUser(String name, Trust trust) throws IOException {
    return new UserAdmin(folder, WaitLimits.DEFAULT, _ -> {}).add(name, trust, true);
  }

  /** A node's data. */
  public Path folder(String name) {
    return process(name).data();
  }

  /** What a node has printed, in all its runs. */
  public Path log(String name) {
    return process(name).log();
  }

  /** The URL of a scheduler's API, the platform or a storage node. */
  public URI url(String name) {
    return topology.url(topology.node(name));
  }

  /** What the bundled store has counted since it started. */
  public JsonNode storageStatistics(String node) throws IOException, InterruptedException {
    URI url = url(node).resolve("/_mayfly/stats");
    Credentials keys = Credentials.fromEnvironment(environment(), StorageSettings.PREFIX);
    var unsigned =
        new SigV4.Request(
            "GET", url.getPath(), "", Map.of("host", url.getAuthority()), SigV4.UNSIGNED_PAYLOAD);
    Map<String, String> headers =
        new SigV4(keys, StorageSettings.DEFAULT_REGION, "s3").sign(unsigned, Instant.now());
    headers.remove("host");
    HttpRequest.Builder request = HttpRequest.newBuilder(url).timeout(Duration.ofSeconds(30));
    headers.forEach(request::header);
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return JsonMapper.shared()
          .readTree(
              WholeReplies.await(http, request.build(), HttpResponse.BodyHandlers.ofString())
                  .body());
    }
  }

  /** The port on which the other members call a scheduler. */
  public int logPort(String scheduler) {
    return topology.ports().raft(topology.node(scheduler).number());
  }

  /** The address at which workers dial a scheduler. */
  public InetSocketAddress workerAddress(String scheduler) {
    Node node = topology.node(scheduler);
    if (node.role() != Role.SCHEDULER) {
      throw new IllegalArgumentException(scheduler + " is not a scheduler");
    }
    return new InetSocketAddress(
        InetAddress.ofLiteral(node.host()), topology.ports().workers(node.number()));
  }

  /** Describes every node. */
  public List<NodeStatus> nodes() throws IOException {
    return nodes(List.of());
  }

  /** As {@link #nodes()}, and asks each storage node whether it answers. */
  public List<NodeStatus> probedNodes() throws IOException {
    return nodes(StorageNodes.silent(StorageSettings.fromEnvironment(environment())));
  }

  private List<NodeStatus> nodes(List<String> silent) throws IOException {
    Optional<String> leader = currentLeader();
    List<NodeStatus> statuses = new ArrayList<>();
    for (Node node : topology.nodes()) {
      Optional<Long> pid = nodes.process(node).running().map(ProcessIdentity::pid);
      String address = node.ports().isEmpty() ? node.host() : topology.url(node).toString();
      statuses.add(
          new NodeStatus(
              node.name(),
              node.role().toString(),
              pid.orElse(null),
              address,
              nodes.process(node).data().toString(),
              pid.isPresent(),
              leader.filter(node.name()::equals).isPresent(),
              silent.contains(address)));
    }
    return statuses;
  }

  /** Waits until a scheduler leads, and returns its name. */
  public String leader() throws IOException {
    return leader(() -> true);
  }

  String leader(Waits.Condition stillRunning) throws IOException {
    List<String> found = new ArrayList<>();
    if (!Waits.until(
        ELECTION, () -> stillRunning.holds() && found.addAll(currentLeader().stream().toList()))) {
      List<String> reasons =
          askMembers().stream().map(member -> member.name() + ": " + member.waitingFor()).toList();
      throw new IOException("no scheduler led within " + ELECTION.toSeconds() + " s " + reasons);
    }
    return found.getFirst();
  }

  /** Grows three schedulers to five, and returns when all five take part. Jobs go on meanwhile. */
  public void grow() throws IOException {
    try (CommandLock _ = CommandLock.take(folder.resolve(Launch.LOCK), "the cluster")) {
      new LocalGrowth(this, Topology.read(folder).orElse(topology)).run();
    }
  }

  /**
   * Replaces each node in turn by one of this installation, which may be of the next release or of
   * the one before. Jobs go on meanwhile.
   *
   * @param progress is told of each step
   */
  public void upgrade(Consumer<String> progress) throws IOException {
    try (CommandLock _ = CommandLock.take(folder.resolve(Launch.LOCK), "the cluster")) {
      new LocalUpgrade(this, topology, progress).run();
    }
  }

  void become(Topology grown) throws IOException {
    grown.write(folder);
    nodes = new Nodes(new CommandLines(Installation.find(), folder, grown));
    topology = grown;
  }

  /** Starts a stopped node, and returns when it listens. */
  public void start(String name) throws IOException {
    start(name, Map.of());
  }

  /** As {@link #start(String)}, with some of its environment's variables replaced. */
  public void start(String name, Map<String, String> variables) throws IOException {
    nodes.start(topology.node(name), variables);
  }

  /** Ends a node in an orderly way. */
  public void stop(String name) throws IOException {
    stop(List.of(topology.node(name)));
  }

  private void stop(List<Node> some) throws IOException {
    Launch.awaitFirstUp(folder);
    NodeLocks.holding(folder, some, () -> nodes.stop(some));
  }

  /** Ends a node with SIGKILL, and returns once it is gone. A host's workers are left running. */
  public void kill(String name) throws IOException {
    process(name).kill();
  }

  /** Freezes a node with SIGSTOP. A host's workers go on. */
  public void pause(String name) throws IOException {
    process(name).signal("STOP");
  }

  /** Wakes a paused node. */
  public void resume(String name) throws IOException {
    process(name).signal("CONT");
  }

  /** Lets the cluster outlive this JVM. */
  public void detach() {
    try {
      Runtime.getRuntime().removeShutdownHook(stopOnExit);
    } catch (IllegalStateException exiting) {
      // Too late: the hook is running, and stopping twice does no harm.
    }
  }

  /** Ends every process of the cluster, and no other. Its data stays. */
  public void down() throws IOException {
    stop(topology.nodes());
    detach();
    synchronized (this) {
      if (client != null) {
        client.close();
        client = null;
      }
    }
  }

  /** As {@link #down}. */
  @Override
  public void close() throws IOException {
    down();
  }

  Nodes processes() {
    return nodes;
  }

  void stopWithThisJvm() {
    Runtime.getRuntime().addShutdownHook(stopOnExit);
  }

  private void stopForExit() {
    try {
      nodes.forbidStarts();
      nodes.stop(topology.nodes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeProcess process(String name) {
    return nodes.process(topology.node(name));
  }

  /** A leader that was just deposed may not know it yet, so the highest term wins. */
  Optional<String> currentLeader() throws IOException {
    return askMembers().stream()
        .filter(MemberStatus::leader)
        .max(Comparator.comparingLong(MemberStatus::term))
        .map(MemberStatus::name);
  }

  private List<MemberStatus> askMembers() throws IOException {
    List<Node> schedulers = topology.nodes(Role.SCHEDULER);
    return Parallel.map(schedulers, schedulers.size(), this::ask).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** For a command that can be repeated. */
  void awaitMember(
      Node scheduler,
      Predicate<MemberStatus> ready,
      Function<MemberStatus, @Nullable String> whyNot)
      throws IOException {
    if (!Waits.until(CATCHING_UP, () -> ask(scheduler).filter(ready).isPresent())) {
      throw new IOException(
          "%s is not ready (%s); repeat this when it is"
              .formatted(
                  scheduler.name(), ask(scheduler).map(whyNot).orElse("it does not answer")));
    }
  }

  Optional<MemberStatus> ask(Node scheduler) throws IOException {
    if (nodes.process(scheduler).running().isEmpty()) {
      return Optional.empty();
    }
    SchedulerApi api = members();
    try {
      return Optional.of(api.member(topology.url(scheduler)));
    } catch (IOException startingOrPaused) {
      return Optional.empty();
    }
  }

  private synchronized SchedulerApi members() throws IOException {
    if (members == null) {
      members = new SchedulerApi(profile(), WaitLimits.BRIEF, _ -> {});
    }
    return members;
  }
}
