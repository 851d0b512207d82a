package dev.mayfly.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the parts of one member together, and watches over them. */
final class RatisLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final Duration STEP = Duration.ofMillis(25);
  private static final Duration READ_LIMIT = Duration.ofSeconds(3);

  /** Election timeouts without a follower after which a leader steps down. */
  private static final int LONELY_TIMEOUTS = 3;

  private final LogThreads.Loop upkeep = new LogThreads.Loop();
  private final LogThreads.Loop elections = new LogThreads.Loop();
  private final LogThreads.Loop compaction = new LogThreads.Loop();
  private final LogThreads.Loop growing = new LogThreads.Loop();
  private final LogThreads.Loop measuring = new LogThreads.Loop();
  private final DiskReserves reserves;
  private final VoteFloor floor;
  private final Reopener reopener;
  private final Overrides overrides;
  private final LogSettings settings;
  private final LogFolder folder;
  private final PeerServer port;
  private final AddressBook addresses;
  private final PeerTransport transport;
  private final Delivery delivery;
  private final LocalRaft raft;
  private final Appends appends;
  private final Fitness fitness = new Fitness();
  private final StallWatch stalls;
  private final PaceWatch pace;
  private final SelfReport self;
  private final Confirmations confirmations;
  private final List<Prober<Report>> probers;
  private final List<Prober<History>> historians;
  private final FloorSearch floorSearch;
  private final Growth growth;
  private boolean closed;

  /** The reasons for which a member must be closed and opened again. */
  interface Reopener {
    /** The folder has turned out to be of another history than the others'. */
    void startAfresh();

    /** One of three should become one of five. */
    void grow();

    /** Only a start deletes entries that a snapshot has overruled. */
    void dropOverruledTail(RatisLog from);
  }

  private RatisLog(
      LogSettings wanted,
      LogSettings settings,
      LogListener listener,
      LogFolder folder,
      PeerServer port,
      Handshake handshake,
      VoteFloor floor,
      Reopener reopener)
      throws IOException {
    this.floor = floor;
    this.reopener = reopener;
    this.settings = settings;
    this.folder = folder;
    this.port = port;
    addresses = new AddressBook(settings);
    transport = new PeerTransport(addresses, handshake, floor, fitness);
    delivery = new Delivery(listener);
    raft =
        LocalRaft.start(
            settings, new LogMachine(delivery, folder, settings.tuning(), upkeep::wake), transport);
    appends = new Appends(raft, delivery);
    stalls = new StallWatch(settings, raft, transport, appends, delivery, fitness);
    pace =
        new PaceWatch(
            addresses,
            raft,
            transport,
            appends,
            stalls,
            () -> floor.isKnown() && fitness.problem == null);
    self = new SelfReport(raft, floor, addresses, folder, delivery);
    confirmations = new Confirmations(addresses, transport);
    probers = confirmations.probers;
    historians =
        probers(
            PeerCall.HISTORY,
            StartMark.newStart(raft.last().equals(Position.EMPTY)),
            History::decode);
    reserves =
        new DiskReserves(
            probers(
                PeerCall.SHORTAGE, new byte[0], reply -> new String(reply, StandardCharsets.UTF_8)),
            settings.quorum());
    overrides = new Overrides(settings);
    floorSearch = new FloorSearch(self, historians, overrides, reopener::startAfresh);
    growth = new Growth(wanted, settings, handshake);
  }

  private <T> List<Prober<T>> probers(
      PeerCall question, byte[] request, Prober.Decoder<T> decoder) {
    return addresses.otherNames().stream()
        .map(name -> new Prober<>(name, transport.link(name), question, request, decoder))
        .toList();
  }

  /**
   * @param floor a new one, unless this process has had the folder open among the same members
   */
  static RatisLog open(LogSettings wanted, LogListener listener, VoteFloor floor, Reopener reopener)
      throws IOException {
    LogSettings settings = StoredMembers.active(wanted);
    Handshake handshake = new Handshake(settings);
    PeerServer port = new PeerServer(settings, handshake);
    LogFolder folder = null;
    try {
      folder = new LogFolder(settings);
      RatisLog log =
          new RatisLog(wanted, settings, listener, folder, port, handshake, floor, reopener);
      log.start(handshake);
      return log;
    } catch (IOException | RuntimeException e) {
      port.close();
      if (folder != null) {
        folder.close();
      }
      throw new IOException("cannot open the log in " + settings.dir() + ": " + rootCause(e), e);
    }
  }

  private void start(Handshake handshake) {
    if (probers.isEmpty()) {
      floor.learn(List.of());
    }
    Succession succession = new Succession(settings.name(), raft, floor, probers, elections::wake);
    port.start(new PeerRequests(self, succession, growth, handshake, pace::standing));
    stalls.start();
    pace.start();
    elections.start(
        "log-elections",
        STEP,
        () -> {
          floorSearch.step();
          succession.step();
          // While there is a leader, its next entry cuts the tail off.
          if (raft.leader() == null && raft.hasOverruledTail()) {
            reopener.dropOverruledTail(this);
          }
        });
    upkeep.start("log-upkeep", STEP.multipliedBy(2), this::watch);
    compaction.start("log-compaction", STEP.multipliedBy(2), this::compact);
    measuring.start(
        "log-reserves",
        Duration.ofSeconds(1),
        () -> {
          if (delivery.leadingTerm() != 0) {
            reserves.refresh();
          }
        });
    if (growth.isPending()) {
      growing.start(
          "log-growth",
          STEP.multipliedBy(4),
          () -> {
            if (growth.isDue()) {
              reopener.grow();
            }
          });
    }
  }

  private void watch() {
    try {
      folder.measure();
    } catch (IOException e) {
      fail(rootCause(e));
      return;
    }
    Throwable failure = raft.machine().failure();
    if (failure != null || !raft.info().isAlive()) {
      fail(failure == null ? "Ratis closed after the error logged above" : rootCause(failure));
      return;
    }
    long term = raft.term();
    long believed = delivery.leadingTerm();
    if (believed != 0 && !raft.leads(believed)) {
      delivery.endLeadership(believed);
    } else if (believed != 0) {
      appends.open(believed);
    }
    // Ratis checks for followers only while no appends arrive.
    Duration patience = settings.tuning().electionTimeout().multipliedBy(LONELY_TIMEOUTS);
    boolean lonely = believed == term && !transport.wasFollowedWithin(patience);
    if (raft.leads(term) && (lonely || appends.isAbandoned(term)) && !pace.isHandingOver()) {
      raft.resign();
    }
  }

  private void compact() {
    if (delivery.leadingTerm() != 0) {
      raft.machine().purges.beginIfDue(raft);
    }
    try {
      if (raft.machine().wantsSnapshot()) {
        raft.snapshot();
      }
    } catch (TimeoutIOException e) {
      // Ratis lets the timer of an earlier request end this one, and logs a real failure itself.
      LOG.debug("No longer waiting for a snapshot", e);
    } catch (IOException e) {
      LOG.warn("Could not take a snapshot: {}", rootCause(e));
    }
  }

  private void fail(String cause) {
    delivery.fail("the log in " + settings.dir() + " has stopped: " + cause);
    close();
  }

  private static String rootCause(Throwable error) {
    Throwable root = error;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String text = root.getClass() == IOException.class ? root.getMessage() : root.toString();
    return String.valueOf(text).lines().findFirst().orElse("");
  }

  @Override
  public CompletableFuture<AppendOutcome> append(long term, byte[] entry) {
    return appends.append(term, entry);
  }

  /**
   * Ratis's linearizable read skips its quorum check while the commit index stands still, which is
   * just the state of a deposed leader. So this asks the others itself. If a majority, with this
   * member, is still in the term, no later leader existed when the call began.
   */
  @Override
  public CompletableFuture<Boolean> readBarrier() {
    long term = delivery.leadingTerm();
    if (term == 0) {
      return CompletableFuture.completedFuture(false);
    }
    long committed = raft.commitIndex();
    return confirmations
        .of(term)
        .thenCompose(
            yes ->
                yes && raft.leads(term)
                    ? raft.machine().whenApplied(committed)
                    : CompletableFuture.completedFuture(false))
        .completeOnTimeout(false, READ_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public LogStatus status() {
    LogStatus.Role role = role();
    boolean stopped = role == LogStatus.Role.STOPPED;
    String leader = raft.leader();
    String problem = fitness.problem;
    return new LogStatus(
        role,
        stopped || (gaveWay() && settings.name().equals(leader)) ? null : leader,
        raft.term(),
        raft.machine().appliedIndex(),
        stopped ? null : problem != null ? problem : floorSearch.gatedBecause(),
        addresses.members(),
        growth.waitingFor(),
        pace.slowness(),
        pace.handedOver());
  }

  Report report() {
    return self.report();
  }

  private boolean gaveWay() {
    return fitness.gaveWayIn >= raft.term();
  }

  private LogStatus.Role role() {
    if (delivery.isStopped()) {
      return LogStatus.Role.STOPPED;
    } else if (!floor.isKnown()) {
      return LogStatus.Role.GATED;
    } else if (delivery.leadingTerm() > fitness.gaveWayIn) {
      return LogStatus.Role.LEADER;
    }
    return raft.info().isFollower() ? LogStatus.Role.FOLLOWER : LogStatus.Role.CANDIDATE;
  }

  @Override
  public Optional<String> diskShortage() {
    return folder.shortage().or(reserves::shortage);
  }

  @Override
  public CompletableFuture<Void> overrideWait() {
    return overrides.request();
  }

  @Override
  public CompletableFuture<Void> replaceMember(Member replacement) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                move(replacement);
                done.complete(null);
              } catch (IOException e) {
                done.completeExceptionally(e);
              }
            });
    return done;
  }

  private void move(Member replacement) throws IOException {
    addresses.move(replacement);
    List<String> untold = new ArrayList<>();
    for (String name : addresses.otherNames()) {
      if (!name.equals(replacement.name())) {
        try (PeerLink link = transport.link(name)) {
          link.call(
              PeerCall.MOVE,
              AddressBook.format(replacement).getBytes(StandardCharsets.UTF_8),
              PeerLink.SLOW);
        } catch (IOException e) {
          untold.add(name + " has not (" + e.getMessage() + ")");
        }
      }
    }
    if (!untold.isEmpty()) {
      boolean enough =
          addresses.otherNames().size() - untold.size() >= settings.quorum().majority();
      throw new IOException(
          "%s has stored the new address, but %s; repeat this when it is up. %s"
              .formatted(
                  settings.name(),
                  String.join(" and ", untold),
                  enough
                      ? "A majority has it, so you may start the new member"
                      : "No majority has it, so do not start the new member yet"));
    }
  }

  /** As {@link #close}, for a listener that lives on, and so must hear that it no longer leads. */
  void leave() {
    delivery.leave();
    close();
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    delivery.stop();
    List.of(upkeep, elections, compaction, growing, measuring).forEach(LogThreads.Loop::close);
    port.close();
    stalls.close();
    pace.close();
    probers.forEach(Prober::close);
    historians.forEach(Prober::close);
    reserves.close();
    appends.close();
    raft.close();
    folder.close();
  }
}
