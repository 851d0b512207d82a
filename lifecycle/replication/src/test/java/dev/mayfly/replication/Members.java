package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Real members in this process, on real sockets and disks. */
final class Members implements AutoCloseable {
  static final LogTuning TUNING = new LogTuning(Duration.ofMillis(400), 100_000, 256 << 10, 0);

  /** For tests in which a busy machine must cause no election. */
  static final LogTuning PATIENT = new LogTuning(Duration.ofSeconds(3), 100_000, 256 << 10, 0);

  /** A running member. */
  record Node(String name, ReplicatedLog log, Ledger ledger) {}

  final List<Member> addresses = new ArrayList<>();
  final List<String> acknowledged = new ArrayList<>();
  LogTuning tuning = TUNING;
  LogTls tls;
  String secret = "secret";
  String label = "entry";
  boolean vouchedFor = true;
  private final Map<List<String>, Relay> relays = new HashMap<>();
  private final Path root;
  private final Map<String, Node> running = new TreeMap<>();

  Members(Path root, String... names) throws IOException {
    this.root = root;
    for (String name : names) {
      addresses.add(new Member(name, "127.0.0.1", TestPorts.reserve()));
    }
  }

  LogSettings settings(String name) {
    List<Member> seen = new ArrayList<>();
    for (Member member : addresses) {
      Relay relay = relays.get(List.of(name, member.name()));
      seen.add(relay == null ? member : new Member(member.name(), member.host(), relay.port()));
    }
    return new LogSettings(name, seen, dir(name), "127.0.0.1", secret, tls, tuning);
  }

  /** Puts a relay on each member's calls to each other one. Call it before they start. */
  void useRelays() throws IOException {
    for (Member from : addresses) {
      for (Member to : addresses) {
        if (!from.equals(to)) {
          relays.put(List.of(from.name(), to.name()), new Relay(to.port()));
        }
      }
    }
  }

  /** Silently drops the calls that {@code from} makes of {@code to}. */
  void cut(String from, String to) {
    relays.get(List.of(from, to)).cut();
  }

  /** Leaves open connections as they are. */
  void refuseNewConnections(String from, String to) {
    relays.get(List.of(from, to)).refusesNew = true;
  }

  void heal(String from, String to) {
    relays.get(List.of(from, to)).heal();
  }

  void isolate(String name) {
    relays.keySet().stream()
        .filter(ends -> ends.contains(name))
        .forEach(ends -> relays.get(ends).cut());
  }

  void slowLinksTo(long bytesPerSecond) {
    relays.values().forEach(relay -> relay.bytesPerSecond = bytesPerSecond);
  }

  /** Holds back all that a member sends, and nothing that it receives. */
  void delayWhatIsSentBy(String name, Duration delay) {
    relays.forEach(
        (ends, relay) -> {
          if (ends.getFirst().equals(name)) {
            relay.delayThere = delay;
          } else if (ends.getLast().equals(name)) {
            relay.delayBack = delay;
          }
        });
  }

  void heal() {
    relays.values().forEach(Relay::heal);
  }

  /** Watches for several election timeouts. */
  void assertNobodyLeads() throws InterruptedException {
    long end = System.nanoTime() + tuning.electionTimeout().multipliedBy(6).toNanos();
    while (System.nanoTime() - end < 0) {
      assertThat(currentLeader().map(Node::name)).as("the leader").isEmpty();
      Thread.sleep(10);
    }
  }

  Path dir(String name) {
    return root.resolve(name);
  }

  Node start(LogSettings settings) throws IOException {
    Ledger ledger = new Ledger();
    ledger.vouchedFor = vouchedFor;
    Node node = new Node(settings.name(), ReplicatedLog.open(settings, ledger), ledger);
    running.put(node.name(), node);
    return node;
  }

  Node start(String name) throws IOException {
    return start(settings(name));
  }

  /**
   * Points the relays to a member at a new machine, as one does with a host name. The caller must
   * close the old one, which keeps running.
   */
  void startAtTheSameAddress(String name) throws IOException {
    Member machine = new Member(name, "127.0.0.1", TestPorts.reserve());
    relays.keySet().stream()
        .filter(ends -> ends.getLast().equals(name))
        .forEach(ends -> relays.get(ends).target = machine.port());
    List<Member> seen =
        settings(name).members().stream().map(m -> m.name().equals(name) ? machine : m).toList();
    start(new LogSettings(name, seen, dir(name + ".new"), "127.0.0.1", secret, tls, tuning));
  }

  /** Starts a member whose settings list only a, b and c. */
  Node startAmongThree(String name) throws IOException {
    return start(settings(name).among(List.of("a", "b", "c")));
  }

  void awaitFloor(String name) {
    await(name + "'s floor", () -> node(name).log().status().role() != LogStatus.Role.GATED);
  }

  void awaitGated(String name, String reason) {
    await(
        name + " to say: " + reason,
        () -> String.valueOf(node(name).log().status().gatedBecause()).contains(reason));
  }

  void startAll() throws IOException {
    for (Member member : addresses) {
      start(member.name());
    }
    awaitAgreement();
  }

  void stop(String name) {
    running.remove(name).log().close();
  }

  Node node(String name) {
    return running.get(name);
  }

  Optional<Node> currentLeader() {
    return running.values().stream()
        .filter(node -> node.ledger().leadingTerm != 0)
        .max(Comparator.comparingLong(node -> node.ledger().leadingTerm));
  }

  Node leader() {
    List<Node> found = new ArrayList<>();
    await("a leader", () -> found.addAll(currentLeader().stream().toList()));
    return found.getFirst();
  }

  List<String> followers() {
    String leader = leader().name();
    return running.keySet().stream().filter(name -> !name.equals(leader)).toList();
  }

  /** Appends entries of {@code size} bytes without waiting in between, and expects them done. */
  void commit(int count, int size) {
    Node leader = leader();
    List<CompletableFuture<AppendOutcome>> outcomes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String text = label + "-" + acknowledged.size();
      byte[] entry = Arrays.copyOf(text.getBytes(StandardCharsets.UTF_8), size);
      outcomes.add(leader.log().append(leader.ledger().leadingTerm, entry));
      acknowledged.add(text);
    }
    assertThat(outcomes.stream().map(CompletableFuture::join)).containsOnly(AppendOutcome.DONE);
  }

  void commit(int count) {
    commit(count, 20);
  }

  /** Waits until every running member follows a leader and holds just what was acknowledged. */
  void awaitAgreement() {
    leader();
    for (Node node : running.values()) {
      await(
          node.name() + " to hold " + acknowledged.size() + " entries",
          () ->
              node.ledger().entries().equals(acknowledged)
                  && node.log().status().gatedBecause() == null
                  && node.log().status().appliedIndex() >= 0);
    }
  }

  static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("waiting for " + what).isNegative();
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  List<Path> files(String name, String prefix) throws IOException {
    return SyncedFiles.tree(dir(name)).stream()
        .filter(path -> path.getFileName().toString().startsWith(prefix))
        .toList();
  }

  void backUp(String name) throws IOException {
    Path backup = dir(name + ".backup");
    for (Path path : SyncedFiles.tree(dir(name))) {
      Files.copy(path, backup.resolve(dir(name).relativize(path)));
    }
  }

  void wipe(String name) throws IOException {
    for (Path path : SyncedFiles.tree(dir(name)).reversed()) {
      Files.delete(path);
    }
  }

  void rollBack(String name) throws IOException {
    wipe(name);
    Files.move(dir(name + ".backup"), dir(name));
  }

  @Override
  public void close() {
    stopAll();
    relays.values().forEach(Relay::close);
  }

  /** Together, since closing takes Ratis up to a second. */
  void stopAll() {
    running.values().stream()
        .map(node -> CompletableFuture.runAsync(node.log()::close, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    running.clear();
  }
}
