package dev.mayfly.simulation.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What the oracle knows of one merge. It is forgotten once it is dropped. */
final class MergeAccount {
  /** The stage whose segments it reads. */
  final int source;

  final Set<String> inputs;
  final List<TaskAccount> tasks = new ArrayList<>();

  MergeAccount(int source, Set<String> inputs) {
    this.source = source;
    this.inputs = inputs;
  }

  boolean isDone() {
    return tasks.stream().allMatch(task -> task.finished);
  }

  List<String> outputs() {
    return tasks.stream().flatMap(task -> task.segments.stream()).toList();
  }
}
