package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.WriteSpec;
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

  /** Returns the jobs whose turn may have come. */
  List<Job> leave(Job job) {
    return line.remove(job) == null ? List.of() : List.copyOf(line.keySet());
  }
}
