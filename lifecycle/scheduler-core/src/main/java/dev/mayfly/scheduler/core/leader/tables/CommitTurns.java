package dev.mayfly.scheduler.core.leader.tables;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Rider;
import dev.mayfly.proto.TableBase;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.rules.Groups;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Lets the commit stages of one table run one after the other, in the order in which they became
 * ready. It only saves work: the seal compares heads whether or not a job had its turn. So a job
 * that gets no worker in its turn is passed over, until it does get one.
 */
final class CommitTurns {
  /** With its other parts, a grant must stay below a megabyte. */
  private static final int MOST_OFFERED_BYTES = 512 << 10;

  private static final int MOST_RIDERS = 500;

  /** A worker that is on its way has started by then. */
  private static final long PATIENCE_MS = 2000;

  private static final class Place {
    final Job job;
    final Set<String> tables;

    /** The job's count of grants when it was last seen, and when it was last passed over. */
    long grants;

    long passedOverAt = -1;
    long waitedMs;

    Place(Job job) {
      this.job = job;
      tables =
          job.transaction().getWritesList().stream()
              .filter(write -> write.getAction() == WriteSpec.Action.COMMIT)
              .map(write -> write.hasOutside() ? write.getOutside().getUuid() : write.getId())
              .collect(Collectors.toSet());
    }

    boolean isPassedOver() {
      return passedOverAt == job.tally(Tally.GRANTS);
    }

    Task task() {
      return job.stages().getLast().tasks().getFirst();
    }

    /** The others would wait just as long for another catalog. */
    boolean awaitsAWorker() {
      return task().runnable() && (job.outsideTable().isEmpty() || job.hasOutsideBase());
    }

    boolean needsWorker() {
      return task().runnable() || job.staged().hasOffer();
    }
  }

  /** The jobs whose commit stages are ready and not sealed. */
  private final Map<Job, Place> line = new LinkedHashMap<>();

  private long reviewedAtMs;

  /** Puts a job in line if it is not, and returns the first job that it has to wait for. */
  Optional<Job> join(Job job) {
    line.computeIfAbsent(job, Place::new);
    return ahead(job);
  }

  Optional<Job> ahead(Job job) {
    Set<String> tables = line.containsKey(job) ? line.get(job).tables : Set.of();
    return line.values().stream()
        .takeWhile(other -> !other.job.equals(job))
        .filter(other -> !other.isPassedOver() && !Collections.disjoint(other.tables, tables))
        .map(other -> other.job)
        .findFirst();
  }

  /**
   * Passes over the jobs that hold a turn and get no worker. Their analysts' other jobs go with
   * them, or each would cost the same wait. One whose key can't be looked up loses its place.
   * Returns the jobs whose turn may have come.
   */
  List<Job> review(long nowMs, Predicate<Job> awaitsItsKey) {
    boolean moved = false;
    Set<String> taken = new HashSet<>();
    Set<String> starved = new HashSet<>();
    for (Place place : line.values()) {
      long grants = place.job.tally(Tally.GRANTS);
      boolean holdsTurn = !place.isPassedOver() && Collections.disjoint(taken, place.tables);
      boolean stuck = place.job.readyToSeal() && awaitsItsKey.test(place.job);
      boolean waits = holdsTurn && place.grants == grants && (stuck || place.awaitsAWorker());
      place.waitedMs = waits ? place.waitedMs + nowMs - reviewedAtMs : 0;
      place.grants = grants;
      if (!place.isPassedOver()) {
        taken.addAll(place.tables);
      }
      if (place.waitedMs >= PATIENCE_MS && stuck) {
        place.passedOverAt = grants;
        moved = true;
      } else if (place.waitedMs >= PATIENCE_MS) {
        starved.add(place.job.analyst());
      }
    }
    reviewedAtMs = nowMs;
    if (starved.isEmpty() && !moved) {
      return List.of();
    }
    line.values().stream()
        .filter(place -> starved.contains(place.job.analyst()) && place.needsWorker())
        .forEach(place -> place.passedOverAt = place.grants);
    return List.copyOf(line.keySet());
  }

  /** An append makes an offer while it waits, and is given the others' offers in its turn. */
  TableBase inGroup(Job append, TableBase base) {
    if (ahead(append).isPresent()) {
      return base.toBuilder().setOfferOnly(true).build();
    }
    TableBase.Builder group = base.toBuilder();
    int bytes = 0;
    for (Job other : line.keySet()) {
      ByteString offer = other.staged().getOffer().getContent();
      if (group.getRidersCount() < MOST_RIDERS
          && offer.size() <= MOST_OFFERED_BYTES - bytes
          && Groups.mayRide(other, append)) {
        bytes += offer.size();
        group.addRiders(
            Rider.newBuilder().setJob(other.id()).setEpoch(other.epoch()).setOffer(offer));
      }
    }
    return group.build();
  }

  /** Returns the jobs whose turn may have come. */
  List<Job> leave(Job job) {
    // Its riders go with it.
    return line.keySet().removeIf(other -> other.equals(job) || other.state() != JobState.RUNNING)
        ? List.copyOf(line.keySet())
        : List.of();
  }
}
