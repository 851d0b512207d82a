package dev.mayfly.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.Threads;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.Transport.Reply;
import dev.mayfly.client.http.Transport.Request;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.scheduler.api.Refusal;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Gets a request answered by whichever member leads. Every request of the API can be repeated with
 * the same answer, so an unknown outcome is simply sent again. Thread-safe.
 *
 * <p>A paused member accepts connections and never answers, which looks just like a long poll or a
 * large submit. So rather than guess with a short timeout, a pending call keeps asking the other
 * members whether one of them has taken over. It also asks its own, since a machine that loses
 * power closes no connection, and may come back as the leader. If only the call's own connection is
 * dead, one of its {@link Repeats} gets the answer.
 */
final class LeaderCalls {
  private static final Duration WATCH_EVERY = Duration.ofMillis(400);
  private static final Duration PROBE = Duration.ofSeconds(1);
  private static final Duration LONGEST_CALL = Duration.ofMinutes(2);
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(100);
  private static final Duration QUIET_FOR = Duration.ofSeconds(3);

  /**
   * What the calls of all users of one client know. A probe is always younger than a call that uses
   * it.
   */
  private record Shared(
      AtomicReference<URI> presumedLeader,
      SharedProbes<URI, MemberStatus> targets,
      SharedProbes<List<URI>, Optional<URI>> others) {
    Shared(URI first) {
      this(
          new AtomicReference<>(first),
          new SharedProbes<>(WATCH_EVERY.dividedBy(4)),
          new SharedProbes<>(WATCH_EVERY.dividedBy(4)));
    }
  }

  private final List<URI> members;
  private final Transport transport;
  private final WaitLimits limits;
  private final Consumer<String> notices;
  private final Shared shared;
  private volatile boolean everAnswered;
  private volatile boolean expectsRestart;

  LeaderCalls(List<URI> members, Transport transport, WaitLimits limits, Consumer<String> notices) {
    this(members, transport, limits, notices, new Shared(members.getFirst()));
  }

  private LeaderCalls(
      List<URI> members,
      Transport transport,
      WaitLimits limits,
      Consumer<String> notices,
      Shared shared) {
    this.members = members;
    this.transport = transport;
    this.limits = limits;
    this.notices = notices;
    this.shared = shared;
  }

  /** Calls with other credentials, which share what these learn of who leads. */
  LeaderCalls over(Transport other) {
    return new LeaderCalls(members, other, limits, notices, shared);
  }

  /** Returns the leader's successful reply, and waits out refusals that give a time to retry. */
  Reply call(Request request) throws IOException {
    long deadline = System.nanoTime() + limits.overloaded().toNanos();
    try {
      while (true) {
        Reply reply = reachLeader(request);
        if (reply.succeeded()) {
          return reply;
        }
        Refusal refusal = reply.refusal();
        Duration pause = Duration.ofSeconds(refusal.retryAfterSeconds());
        if (!pause.isPositive() || System.nanoTime() + pause.toNanos() - deadline > 0) {
          throw new RefusedException(refusal);
        }
        notices.accept("%s; trying again in %d s".formatted(refusal.message(), pause.toSeconds()));
        // The jitter keeps a refused burst from coming back as a burst.
        Thread.sleep(pause.plusMillis(ThreadLocalRandom.current().nextLong(pause.toMillis() / 4)));
      }
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    }
  }

  void expectRestart() {
    expectsRestart = true;
  }

  MemberStatus describe(URI member) throws IOException {
    Reply reply = transport.send(member, Request.get("/v1/member"), PROBE);
    if (!reply.succeeded()) {
      throw new IOException(member + " answered HTTP " + reply.status());
    }
    return reply.as(MemberStatus.class);
  }

  /** Sends once, to the member that answered last, what may as well be lost. */
  void tellAnyMember(Request request) {
    try {
      var _ =
          transport.send(Objects.requireNonNull(shared.presumedLeader().get()), request, QUIET_FOR);
    } catch (IOException lost) {
      // The caller is about to report a failure that matters more.
    }
  }

  private Reply reachLeader(Request request) throws IOException, InterruptedException {
    long start = System.nanoTime();
    long deadline = start + limits.outage().toNanos();
    Map<URI, String> problems = new LinkedHashMap<>();
    Set<URI> absent = new HashSet<>();
    boolean announced = false;
    URI target = Objects.requireNonNull(shared.presumedLeader().get());
    int turn = -1;
    for (int tries = 1; ; tries++) {
      // A hint to an address outside the profile must not start the round again.
      turn = members.contains(target) ? members.indexOf(target) : turn;
      URI next = members.get((turn + 1) % members.size());
      try {
        Reply reply = sendUnlessDeposed(target, request, deadline + request.held().toNanos());
        everAnswered = true;
        String leader = reply.location();
        if (reply.status() == 307 && leader != null) {
          problems.put(target, "is not the leader");
          next = follow(target, leader, problems).orElse(next);
        } else if (reply.status() >= 500) {
          problems.put(target, explain(reply));
        } else {
          shared.presumedLeader().set(target);
          return reply;
        }
      } catch (Deposed e) {
        problems.put(target, "does not answer");
        next = e.successor;
      } catch (IOException e) {
        problems.put(target, e instanceof UnknownHostException ? "unknown host" : e.getMessage());
        if (isAbsent(e)) {
          absent.add(target);
        }
      }
      // A cluster that was never there is a mistake to report now, not an outage to wait out.
      if (!everAnswered && absent.containsAll(members)) {
        throw new UnavailableException("no scheduler can be reached: " + list(problems));
      }
      if (System.nanoTime() - deadline > 0) {
        throw new UnavailableException(
            "no scheduler led within %d s: %s"
                .formatted(limits.outage().toSeconds(), list(problems)));
      }
      if (!announced && System.nanoTime() - start > QUIET_FOR.toNanos()) {
        announced = true;
        notices.accept("waiting for a leader: " + list(problems));
      }
      if (tries % (members.size() + 1) == 0) {
        Thread.sleep(BETWEEN_ROUNDS);
      }
      target = next;
    }
  }

  /** A hint is stale if its member has just failed, and must never take the token off TLS. */
  private static Optional<URI> follow(URI from, String location, Map<URI, String> problems) {
    URI leader = from.resolve(location).resolve("/");
    boolean failed = problems.remove(leader) != null;
    return failed || !from.getScheme().equals(leader.getScheme())
        ? Optional.empty()
        : Optional.of(leader);
  }

  private Reply sendUnlessDeposed(URI target, Request request, long deadline)
      throws IOException, InterruptedException, Deposed {
    Callable<Reply> send = () -> transport.send(target, request, LONGEST_CALL);
    FutureTask<Reply> call = new FutureTask<>(send);
    Threads.start(call);
    Future<MemberStatus> own = null;
    try (Repeats repeats = new Repeats(request, limits, send)) {
      while (true) {
        try {
          return call.get(WATCH_EVERY.toMillis(), MILLISECONDS);
        } catch (ExecutionException e) {
          throw Parallel.rethrown(e);
        } catch (TimeoutException e) {
          URI successor = otherLeader(target, call);
          if (call.isDone()) {
            continue;
          }
          Optional<Reply> answer = repeats.answer();
          if (answer.isPresent()) {
            return answer.get();
          }
          if (successor != null) {
            throw new Deposed(successor);
          }
          if (System.nanoTime() - deadline > 0 || wasRefused(own)) {
            throw new IOException("does not answer", e);
          }
          repeats.sendIfDue();
          if (own == null || own.isDone()) {
            own = shared.targets().of(target, () -> describe(target));
          }
        }
      }
    } finally {
      call.cancel(true);
    }
  }

  private static boolean wasRefused(@Nullable Future<MemberStatus> probe) {
    return probe != null
        && probe.state() == FutureTask.State.FAILED
        && probe.exceptionNow() instanceof ConnectException;
  }

  /** Gives up as soon as the call ends, so that a paused follower never delays an answer. */
  private @Nullable URI otherLeader(URI target, FutureTask<Reply> call)
      throws InterruptedException {
    List<Future<Optional<URI>>> probes =
        members.stream()
            .filter(member -> !member.equals(target))
            .map(
                member ->
                    shared
                        .others()
                        .of(List.of(member, target), () -> leaderAccordingTo(member, target)))
            .toList();
    for (long pauseMs = 5;
        !call.isDone();
        pauseMs = Math.min(2 * pauseMs, BETWEEN_ROUNDS.toMillis())) {
      boolean allAnswered = probes.stream().allMatch(Future::isDone);
      for (Future<Optional<URI>> probe : probes) {
        if (probe.state() == FutureTask.State.SUCCESS && probe.resultNow().isPresent()) {
          return probe.resultNow().get();
        }
      }
      if (allAnswered) {
        break;
      }
      Thread.sleep(5);
    }
    return null;
  }

  /**
   * The profile may spell the target's address differently from the member itself, and lacks a
   * member that has replaced another. A follower's word counts only once that member agrees.
   */
  private Optional<URI> leaderAccordingTo(URI member, URI target) throws IOException {
    MemberStatus status = describe(member);
    String url = status.leaderUrl();
    URI named = url == null ? member : URI.create(url).resolve("/");
    if (named.equals(target)) {
      return Optional.empty();
    }
    if (status.leader()) {
      return Optional.of(member);
    }
    boolean isNew = !members.contains(named) && named.getScheme().equals(member.getScheme());
    return isNew && describe(named).leader() ? Optional.of(named) : Optional.empty();
  }

  /** A handshake that was merely cut off says nothing about the certificate or the protocol. */
  private boolean isAbsent(IOException failure) {
    return (failure instanceof ConnectException && !expectsRestart)
        || failure instanceof UnknownHostException
        || (failure instanceof SSLException && !(failure.getCause() instanceof IOException));
  }

  private static String explain(Reply reply) {
    try {
      return reply.refusal().message();
    } catch (IOException e) {
      return "HTTP " + reply.status();
    }
  }

  private static String list(Map<URI, String> problems) {
    return problems.entrySet().stream()
        .map(problem -> problem.getKey().getAuthority() + " (" + problem.getValue() + ")")
        .collect(Collectors.joining(", "));
  }

  /** Another member took over while a call was pending. */
  private static final class Deposed extends Exception {
    private static final long serialVersionUID = 1;

    final URI successor;

    Deposed(URI successor) {
      super(null, null, false, false);
      this.successor = successor;
    }
  }
}
