package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SavedMerge;
import dev.mayfly.protocol.Limits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The merges of one stage's segments. Each row that the stage has committed is in exactly one
 * current segment, which is either free or the input of one open merge. A replaced segment stays
 * with the task that wrote it, so it is never swept, and counts again if its merge is dropped.
 */
public final class Merges {
  private final Stage source;
  private final Stage stage;

  /** Oldest first, so a merge comes after every merge whose output it reads. */
  public final List<Merge> all = new ArrayList<>();

  final Set<Merge> open = new LinkedHashSet<>();

  /** By key. Their order is not part of the state. */
  public final Map<String, ObjectRef> free = new LinkedHashMap<>();

  Merges(Stage source, Stage stage) {
    this.source = source;
    this.stage = stage;
  }

  /** The stage whose segments are merged. */
  public Stage source() {
    return source;
  }

  /** The stage that holds the merges' tasks. */
  public Stage stage() {
    return stage;
  }

  public List<Merge> all() {
    return Collections.unmodifiableList(all);
  }

  public Collection<Merge> open() {
    return Collections.unmodifiableCollection(open);
  }

  /** The current segments that no open merge reads, mostly in the order of their commits. */
  public Collection<ObjectRef> free() {
    return Collections.unmodifiableCollection(free.values());
  }

  /** Adds the tasks of a merge of free segments. Their ranges share out the keys. */
  @ForRules
  public Merge begin(List<String> keys, int parts) {
    List<ObjectRef> inputs =
        keys.stream().map(key -> Objects.requireNonNull(free.remove(key))).toList();
    double weight = (double) Math.max(1, inputs.stream().mapToLong(ObjectRef::getSize).sum());
    List<Task> tasks = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      long start = Limits.MERGE_POSITIONS * part / parts;
      long end = Limits.MERGE_POSITIONS * (part + 1) / parts;
      tasks.add(stage.add(stage.taskCount, start, end, weight / parts, Blob.getDefaultInstance()));
    }
    stage.weight += weight;
    Merge merge = new Merge(inputs, tasks);
    all.add(merge);
    open.add(merge);
    return merge;
  }

  /** Follows a checkpoint of either stage. */
  void committed(Task task, List<ObjectRef> segments) {
    Merge merge = task.merge;
    if (merge == null) {
      setFree(segments);
    } else if (merge.tasksHaveFinished()) {
      close(merge, SavedMerge.State.DONE);
      setFree(merge.outputs());
    }
  }

  @ForRules
  public void close(Merge merge, SavedMerge.State how) {
    merge.state = how;
    open.remove(merge);
  }

  @ForRules
  public void setFree(List<ObjectRef> segments) {
    segments.forEach(segment -> free.put(segment.getKey(), segment));
  }

  /** Puts the output of each finished merge in the place of its inputs. */
  List<ListedSegment> applyTo(List<ListedSegment> written) {
    Map<String, ListedSegment> current = new LinkedHashMap<>();
    written.forEach(segment -> current.put(segment.getObject().getKey(), segment));
    for (Merge merge : all) {
      if (merge.state == SavedMerge.State.DONE) {
        merge.inputs().forEach(input -> current.remove(input.getKey()));
        for (ObjectRef output : merge.outputs()) {
          current.put(output.getKey(), ListedSegment.newBuilder().setObject(output).build());
        }
      }
    }
    return List.copyOf(current.values());
  }

  /** Works out which segments are free, after a roll-back or a snapshot. */
  @ForRules
  public void recount() {
    free.clear();
    setFree(source.segments().stream().map(ListedSegment::getObject).toList());
    open.forEach(merge -> merge.inputs().forEach(input -> free.remove(input.getKey())));
  }

  List<SavedMerge> save() {
    List<SavedMerge> saved = new ArrayList<>();
    for (Merge merge : all) {
      SavedMerge.Builder each =
          SavedMerge.newBuilder().setState(merge.state).setParts(merge.tasks().size());
      if (merge.state == SavedMerge.State.OPEN || merge.state == SavedMerge.State.DONE) {
        merge.inputs().forEach(input -> each.addInputs(input.getKey()));
      }
      saved.add(each.build());
    }
    return saved;
  }

  /** Call once the tasks of both stages are loaded. */
  @ForRules
  public void load(List<SavedMerge> saved) {
    Map<String, ObjectRef> byKey = new HashMap<>();
    Stream.concat(source.tasks.stream(), stage.tasks.stream())
        .flatMap(task -> task.segments.stream())
        .forEach(segment -> byKey.put(segment.getKey(), segment));
    int first = 0;
    for (SavedMerge each : saved) {
      Merge merge =
          new Merge(
              each.getInputsList().stream().map(byKey::get).toList(),
              stage.tasks.subList(first, first + each.getParts()));
      first += each.getParts();
      merge.state = each.getState();
      all.add(merge);
      if (merge.state == SavedMerge.State.OPEN) {
        open.add(merge);
      }
    }
    recount();
  }
}
