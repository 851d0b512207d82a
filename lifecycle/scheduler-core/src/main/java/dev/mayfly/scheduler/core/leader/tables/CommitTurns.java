package dev.mayfly.scheduler.core.leader.tables;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Rider;
import dev.mayfly.proto.TableBase;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.Groups;
import dev.mayfly.scheduler.core.state.Job;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets the commit stages of one table run one after the other, in the order in which they became
 * ready. It only saves work: the seal compares heads whether or not a job had its turn.
 */
final class CommitTurns {
  /** With its other parts, a grant must stay below a megabyte. */
  private static final int MOST_OFFERED_BYTES = 512 << 10;

  private static final int MOST_RIDERS = 500;

  /** The jobs whose commit stages are ready and not sealed, with the ids of their tables. */
  private final Map<Job, Set<String>> line = new LinkedHashMap<>();

  /** Puts a job in line if it is not, and returns the first job that it has to wait for. */
  Optional<Job> join(Job job) {
    line.computeIfAbsent(
        job,
        _ ->
            job.transaction().getWritesList().stream()
                .filter(write -> write.getAction() == WriteSpec.Action.COMMIT)
                .map(WriteSpec::getId)
                .collect(Collectors.toSet()));
    return ahead(job);
  }

  Optional<Job> ahead(Job job) {
    Set<String> tables = line.getOrDefault(job, Set.of());
    return line.entrySet().stream()
        .takeWhile(other -> !other.getKey().equals(job))
        .filter(other -> !Collections.disjoint(other.getValue(), tables))
        .map(Map.Entry::getKey)
        .findFirst();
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
