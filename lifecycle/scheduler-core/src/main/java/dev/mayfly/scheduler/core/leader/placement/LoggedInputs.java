package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gets the segments that are in the log to their readers. They travel in the grants, unless that
 * would have the leader carry bulk bytes. It then stores them first, each under its own key.
 */
final class LoggedInputs {
  /** With its other parts, a grant must stay below a megabyte. */
  static final long GRANT_BYTES = 640 << 10;

  /** For all the tasks of a stage. */
  private static final long SENT_BYTES = 8 << 20;

  private final Chores chores;

  /** For each finished stage that a reader has asked for, what grants must carry of it. */
  private final Map<Stage, Contents> contents = new HashMap<>();

  private static final class Contents {
    List<ObjectRef> segments;
    boolean storing;

    Contents(Stage stage) {
      segments = stage.loggedSegments().stream().map(LoggedInputs::bare).toList();
    }
  }

  LoggedInputs(Chores chores) {
    this.chores = chores;
  }

  static ObjectRef bare(ObjectRef segment) {
    return ObjectRef.newBuilder().setKey(segment.getKey()).setContent(segment.getContent()).build();
  }

  /** What the grants of a stage whose inputs have finished carry. */
  List<ObjectRef> of(Stage reader) {
    return sourcesOf(reader).stream().flatMap(each -> contentsOf(each).segments.stream()).toList();
  }

  private static List<Stage> sourcesOf(Stage reader) {
    // Neither is given a key by its planner.
    return reader.commits() || reader.spec().hasMerges() ? reader.inputs() : reader.sources();
  }

  private Contents contentsOf(Stage stage) {
    return contents.computeIfAbsent(stage, Contents::new);
  }

  /** Whether its tasks can be granted now. If not, it calls back when that may have changed. */
  boolean areReadyFor(Stage reader, Runnable then) {
    List<ObjectRef> segments = of(reader);
    long bytes = segments.stream().mapToLong(ObjectRef::getSerializedSize).sum();
    if (bytes <= GRANT_BYTES && bytes * reader.taskCount() <= SENT_BYTES) {
      return true;
    }
    for (Stage source : sourcesOf(reader)) {
      Contents own = contentsOf(source);
      if (!own.storing && !own.segments.isEmpty()) {
        own.storing = true;
        chores.store(
            reader.job(),
            own.segments,
            () -> own.equals(contents.get(source)),
            () -> {
              own.segments = List.of();
              then.run();
            });
      }
    }
    return false;
  }

  void forget(Stage changed) {
    contents.remove(changed);
  }
}
