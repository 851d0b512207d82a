package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The holders of one stage's tasks, and the tasks that wait for one. A review of a wide stage sees
 * only a sample of them, those heard since the last review, and those that are overdue.
 */
final class Roster {
  /** Its mean is within a few hundredths of all holders'. */
  static final int SAMPLE = 1024;

  private static final class Seat {
    int place;
    long heardAtMs;
  }

  private final Stage stage;
  private final List<LiveAttempt> holders = new ArrayList<>();

  /** The one that was heard longest ago is first. */
  private final SequencedMap<LiveAttempt, Seat> seats = new LinkedHashMap<>();

  private final Set<Task> unheld = new LinkedHashSet<>();
  private int tasksSeen;
  private int turn;

  Roster(Stage stage) {
    this.stage = stage;
  }

  void add(LiveAttempt holder, long nowMs) {
    Seat seat = new Seat();
    seat.place = holders.size();
    seat.heardAtMs = nowMs;
    if (seats.putIfAbsent(holder, seat) == null) {
      holders.add(holder);
    }
    unheld.remove(holder.lease.task());
  }

  void heard(LiveAttempt attempt, long nowMs) {
    Seat seat = seats.get(attempt);
    if (seat != null) {
      seat.heardAtMs = nowMs;
      seats.putLast(attempt, seat);
    }
  }

  void remove(LiveAttempt attempt) {
    Seat seat = seats.remove(attempt);
    if (seat != null) {
      LiveAttempt last = holders.removeLast();
      Seat moved = seats.get(last);
      if (moved != null) {
        moved.place = seat.place;
        holders.set(seat.place, last);
      }
      unheld.add(attempt.lease.task());
    }
  }

  /** How many running holders a sample stands for. */
  int countBy(List<LiveAttempt> sample) {
    return Math.min(holders.size(), stride() * sample.size());
  }

  private int stride() {
    return Math.max(1, Math.ceilDiv(holders.size(), SAMPLE));
  }

  /** Has the next samples take other holders. */
  void rotate() {
    turn++;
  }

  /** Those that have said their last word are left out. */
  List<LiveAttempt> sample() {
    List<LiveAttempt> sample = new ArrayList<>();
    int stride = stride();
    for (int place = Math.floorMod(turn, stride); place < holders.size(); place += stride) {
      if (holders.get(place).running()) {
        sample.add(holders.get(place));
      }
    }
    return sample;
  }

  /** Adds to a sample those that were last heard outside a span of time. */
  List<LiveAttempt> withNews(List<LiveAttempt> sample, long overdueBeforeMs, long newFromMs) {
    if (stride() == 1) {
      return sample;
    }
    Set<LiveAttempt> all = new LinkedHashSet<>(sample);
    for (Map.Entry<LiveAttempt, Seat> each : seats.entrySet()) {
      if (each.getValue().heardAtMs >= overdueBeforeMs) {
        break;
      }
      all.add(each.getKey());
    }
    for (Map.Entry<LiveAttempt, Seat> each : seats.reversed().entrySet()) {
      if (each.getValue().heardAtMs < newFromMs) {
        break;
      }
      all.add(each.getKey());
    }
    return all.stream().filter(LiveAttempt::running).toList();
  }

  /** The holders that have not been asked to yield. A sample would miss most that just were. */
  List<LiveAttempt> working() {
    return holders.stream().filter(LiveAttempt::working).toList();
  }

  int unheldCount() {
    return stage.taskCount() - stage.finishedCount() - stage.leases().size();
  }

  List<Task> waiting() {
    List<Task> tasks = stage.tasks();
    unheld.addAll(tasks.subList(Math.min(tasksSeen, tasks.size()), tasks.size()));
    tasksSeen = tasks.size();
    unheld.removeIf(task -> task.finished() || task.lease() != null);
    if (unheld.size() < unheldCount()) {
      // A roll-back has undone finished tasks.
      tasks.stream().filter(task -> !task.finished() && task.lease() == null).forEach(unheld::add);
    }
    return unheld.stream().filter(Task::runnable).toList();
  }
}
