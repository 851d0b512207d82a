package dev.mayfly.scheduler.core.state.outputs;

import dev.mayfly.proto.PutStep;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SavedPut;
import dev.mayfly.proto.SavedPut.Phase;
import dev.mayfly.scheduler.api.PutRequest;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Orders puts with each other and with outputs. A put begins, sends its files unseen, and then
 * holds its names while it chooses what to delete and makes its changes. No two holders overlap.
 * Taking hold ends every overlapping put that began earlier, so older files never follow newer.
 * Times decide only when a silent put is given up: its successor aborts its uploads in any case.
 */
public final class Puts {
  /** A holder reports each second while it makes progress. After this, a later put overtakes it. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  /** A job can't abort a put's uploads, so it waits for longer, and is then refused. */
  private static final Duration JOBS_WAIT = Duration.ofSeconds(30);

  /** By then storage refuses every request that a silent holder signed. */
  private static final Duration IN_DOUBT = Duration.ofMinutes(35);

  /** A put reports every 15 s while it sends. After this, it gives way if room is short. */
  private static final Duration GONE = Duration.ofMinutes(1);

  /** A put may only be paused while it sends, so it is dropped only now, or to make room. */
  private static final Duration LONGEST_SENDING = Duration.ofDays(7);

  private static final int MOST_PUTS = 1_000;
  private static final long MOST_WEIGHT = 4 * PutRequest.MOST_WEIGHT;

  /** In the order in which they began. */
  private final Map<String, Put> byToken = new LinkedHashMap<>();

  @ForRules
  public Verdict apply(PutStep step, long at) {
    byToken.values().removeIf(put -> isExpired(put, at));
    Put put = byToken.get(step.getToken());
    if (put != null && !put.analyst.equals(step.getAnalyst())) {
      return Verdict.refused(Reason.FORBIDDEN, "that put is " + put.analyst + "'s");
    }
    return switch (step.getStepCase()) {
      case BEGIN -> put == null ? begin(step, at) : Verdict.REPEAT;
      case HOLD ->
          put == null || put.phase == Phase.OVERTAKEN
              ? Verdict.refused(
                  Reason.EXPIRED,
                  "this put was ended by another: a later put of the same names has overtaken it,"
                      + " or it stood still for too long")
              : hold(put, at);
      case SENDING -> put == null || put.phase != Phase.SENDING ? Verdict.REPEAT : heard(put, at);
      case END -> put == null ? Verdict.REPEAT : end(put, step.getEnd());
      case STEP_NOT_SET ->
          throw new IllegalStateException("the log holds a record from a newer Mayfly; upgrade");
    };
  }

  private Verdict begin(PutStep step, long at) {
    Put put =
        new Put(
            SavedPut.newBuilder()
                .setToken(step.getToken())
                .setAnalyst(step.getAnalyst())
                .setScope(step.getBegin())
                .setHeardAtMs(at)
                .build());
    makeRoomFor(put, at);
    if (!hasRoomFor(put, MOST_WEIGHT)) {
      return Verdict.refused(new Refusal(Reason.OVERLOADED, "too many puts are under way", 5));
    }
    byToken.put(put.token, put);
    return Verdict.DONE;
  }

  /**
   * A put that was just killed looks like a live one, so its repeat overtakes it early if room is
   * short. One that is still sending gives way at half the bound, so that repeats leave room for
   * other puts.
   */
  private void makeRoomFor(Put put, long at) {
    for (Put old : List.copyOf(byToken.values())) {
      if (old.phase == Phase.SENDING) {
        if ((!hasRoomFor(put, MOST_WEIGHT / 2) && put.overlaps(old))
            || (!hasRoomFor(put, MOST_WEIGHT) && isSilent(old, GONE, at))) {
          overtake(old);
        }
      } else if (!hasRoomFor(put, MOST_WEIGHT)
          && isSilent(old, put.overlaps(old) ? SILENCE : GONE, at)) {
        // Its uploads have yet to be aborted, so it stays in the way of all that it could change.
        overtake(old);
        old.widen();
      }
    }
  }

  private boolean hasRoomFor(Put put, long mostWeight) {
    long weight = byToken.values().stream().mapToLong(other -> other.weight).sum();
    return byToken.size() < MOST_PUTS && weight + put.weight <= mostWeight;
  }

  /** No later put can hold any of its names, since taking them would have ended this one. */
  private Verdict hold(Put put, long at) {
    if (put.phase == Phase.SENDING) {
      List<Put> earlier =
          byToken.values().stream()
              .takeWhile(other -> !other.equals(put))
              .filter(put::overlaps)
              .toList();
      for (Put other : earlier) {
        if (other.phase == Phase.HOLDING && !isSilent(other, SILENCE, at)) {
          return Verdict.refused(
              new Refusal(Reason.OVERLOADED, other.describe() + " comes first", 1));
        }
      }
      earlier.forEach(this::overtake);
      put.overtook =
          earlier.stream().map(other -> other.token).filter(byToken::containsKey).toList();
      put.phase = Phase.HOLDING;
    }
    return heard(put, at);
  }

  private static Verdict heard(Put put, long at) {
    put.heardAtMs = at;
    return Verdict.DONE;
  }

  private void overtake(Put put) {
    if (put.phase == Phase.SENDING) {
      byToken.remove(put.token);
    } else {
      put.phase = Phase.OVERTAKEN;
    }
  }

  private Verdict end(Put put, boolean abortedOthers) {
    byToken.remove(put.token);
    if (abortedOthers) {
      put.overtook.forEach(byToken::remove);
    }
    return Verdict.DONE;
  }

  /** Why an output path can't be reserved, if files may yet appear there. */
  public Optional<Refusal> obstacle(ReserveJob request, long at) {
    return byToken.values().stream()
        .filter(put -> put.phase != Phase.SENDING && !isExpired(put, at))
        .filter(
            put ->
                !request.getRemove()
                    && !request.getOutput().isEmpty()
                    && put.touches(request.getOutput()))
        .findFirst()
        .map(
            put -> {
              String taken =
                  "the output path '%s' is taken: %s has not finished"
                      .formatted(request.getOutput(), put.describe());
              return isSilent(put, JOBS_WAIT, at)
                  ? new Refusal(Reason.CONFLICT, taken + "; run it again, or publish elsewhere")
                  : new Refusal(Reason.OVERLOADED, taken, 1);
            });
  }

  private static boolean isExpired(Put put, long at) {
    return isSilent(put, put.phase == Phase.SENDING ? LONGEST_SENDING : IN_DOUBT, at);
  }

  private static boolean isSilent(Put put, Duration time, long at) {
    return at - put.heardAtMs > time.toMillis();
  }

  /** What a put's client is told, given the jobs that have not ended. */
  public PutStatus status(String token, Collection<Job> active) {
    Put put = byToken.get(token);
    if (put == null) {
      return new PutStatus(token, List.of(), false, List.of());
    }
    return new PutStatus(
        token,
        put.overtook,
        byToken.values().stream()
            .dropWhile(other -> !other.equals(put))
            .skip(1)
            .anyMatch(put::overlaps),
        active.stream()
            .filter(job -> !job.removes() && !job.changesCatalog())
            .map(Job::output)
            .filter(output -> put.touches(output.split("/", 2)[0]))
            .toList());
  }

  public List<SavedPut> save() {
    return byToken.values().stream().map(Put::save).toList();
  }

  @ForRules
  public void load(List<SavedPut> saved) {
    saved.forEach(put -> byToken.put(put.getToken(), new Put(put)));
  }
}
