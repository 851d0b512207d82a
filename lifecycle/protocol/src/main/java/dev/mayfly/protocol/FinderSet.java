package dev.mayfly.protocol;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Finders;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The tasks that have found one fact, which a resumed job inherits only with one of them. */
final class FinderSet {
  private final SortedMap<Integer, BitSet> byStage = new TreeMap<>();

  void add(int stage, int task) {
    byStage.computeIfAbsent(stage, _ -> new BitSet()).set(task);
  }

  void remove(int stage, int task) {
    BitSet tasks = byStage.get(stage);
    if (tasks != null) {
      tasks.clear(task);
    }
  }

  void load(List<Finders> saved) {
    saved.forEach(
        each -> byStage.computeIfAbsent(each.getStage(), _ -> new BitSet()).or(tasksOf(each)));
  }

  List<Finders> save() {
    List<Finders> saved = new ArrayList<>();
    byStage.forEach(
        (stage, tasks) ->
            saved.add(
                Finders.newBuilder()
                    .setStage(stage)
                    .setTasks(ByteString.copyFrom(tasks.toByteArray()))
                    .build()));
    return saved;
  }

  /** Those of a stage's finders that have new numbers, as the tasks of another stage. */
  static List<Finders> moved(List<Finders> saved, int from, int to, Map<Integer, Integer> numbers) {
    FinderSet moved = new FinderSet();
    saved.stream()
        .filter(each -> each.getStage() == from)
        .flatMap(each -> tasksOf(each).stream().mapToObj(numbers::get))
        .filter(Objects::nonNull)
        .forEach(task -> moved.add(to, task));
    return moved.save();
  }

  private static BitSet tasksOf(Finders finders) {
    return BitSet.valueOf(finders.getTasks().asReadOnlyByteBuffer());
  }
}
