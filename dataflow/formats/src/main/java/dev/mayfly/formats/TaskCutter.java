package dev.mayfly.formats;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Cuts files, in their order, into a number of tasks of even weight. One instance cuts once. */
final class TaskCutter {
  /** Bounds a task's payload. */
  private static final int MOST_FILES_IN_A_TASK = 20_000;

  /** A cut this near a file's edge, as a part of a task, moves to the edge and saves a request. */
  private static final int SLIVER_PARTS = 500;

  /** Bounds what the scheduler is told of files that can't be cut. It hears of the largest. */
  private static final int UNCUT_IN_A_TABLE = 100_000;

  private static final int UNCUT_IN_A_TASK = 256;

  private record Span(long start, long end) {}

  /**
   * A file to read.
   *
   * @param narrowest the fewest bytes that are worth cutting off it; its size if it can't be cut
   * @param whole whether only the task in which it starts can read it
   */
  record Weighed(InputFile file, long weight, long narrowest, boolean whole) {}

  private final List<Task> tasks = new ArrayList<>();
  private final List<InputFile> open = new ArrayList<>();
  private final List<Span> uncut = new ArrayList<>();
  private long mostUncut;
  private double weightLeft;
  private long tasksLeft;

  // The open task's range and weight.
  private long start;
  private long end;
  private double filled;

  // Tasks inside one large file share a payload.
  private List<InputFile> encodedFiles = List.of();
  private byte[] encoded = FileList.encode(List.of());

  /** Returns at least one task, and over {@code count} only if there are too many files for it. */
  List<Task> cut(List<Weighed> files, long count) {
    tasksLeft = count;
    mostUncut = Math.clamp(UNCUT_IN_A_TABLE / Math.max(1, count), 1, UNCUT_IN_A_TASK);
    weightLeft = files.stream().mapToDouble(Weighed::weight).sum();
    files.forEach(this::add);
    if (!open.isEmpty() || tasks.isEmpty()) {
      close();
    }
    return tasks;
  }

  private void add(Weighed next) {
    long size = next.file().size();
    double weightPerByte = (double) next.weight() / (double) size;
    for (long from = 0; from < size; ) {
      double target = tasksLeft > 1 ? weightLeft / (double) tasksLeft : Double.POSITIVE_INFINITY;
      long rest = size - from;
      long room = (long) ((target - filled) / weightPerByte);
      long narrowest = Math.max(next.narrowest(), (long) (target / SLIVER_PARTS / weightPerByte));
      long least = rest / 2 < narrowest ? rest : narrowest;
      boolean full = room < least / 2 || (double) least * weightPerByte >= target;
      if (!open.isEmpty() && (full || open.size() == MOST_FILES_IN_A_TASK)) {
        close();
        continue;
      }
      long taken = Math.max(room, least) > rest - least ? rest : Math.max(room, least);
      if (open.isEmpty()) {
        start = from;
        end = from;
      }
      open.add(next.file());
      if (next.whole() && size > TableFiles.MIN_SPLIT) {
        uncut.add(new Span(end, end + size));
      }
      end += taken;
      filled += (double) taken * weightPerByte;
      from += taken;
      if (from < size) {
        close();
      }
    }
  }

  private void close() {
    if (!open.equals(encodedFiles)) {
      encodedFiles = List.copyOf(open);
      encoded = FileList.encode(open);
    }
    List<Long> bounds =
        uncut.stream()
            .sorted(Comparator.comparingLong(span -> span.start() - span.end()))
            .limit(mostUncut)
            .flatMap(span -> Stream.of(span.start(), span.end()))
            .sorted()
            .toList();
    tasks.add(new Task(start, Math.max(1, end), Math.round(filled), encoded, bounds));
    uncut.clear();
    open.clear();
    weightLeft -= filled;
    filled = 0;
    tasksLeft--;
  }
}
