package dev.mayfly.formats;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph.Task;
import dev.mayfly.formats.file.Share;
import java.util.ArrayList;
import java.util.List;

/** Cuts files, in their order, into a number of tasks of even weight. One instance cuts once. */
final class TaskCutter {
  /** Bounds a task's payload, and what it lists when it starts. */
  private static final int MOST_FILES_IN_A_TASK = 20_000;

  /** A cut this near a file's edge, as a part of a task, moves to the edge and saves a request. */
  private static final int SLIVER_PARTS = 500;

  /** Bounds what the scheduler is told of files that can't be cut. */
  private static final int UNCUT_IN_A_TABLE = 100_000;

  private static final int UNCUT_IN_A_TASK = 256;

  /** Where a file is best cut. */
  enum Cuts {
    ANYWHERE,
    /** Anywhere, but the reader moves a planned cut to a row group's edge if one is near. */
    AT_ROW_GROUPS,
    /** Only the task in which it starts can read it. */
    NOWHERE
  }

  /**
   * A file to read.
   *
   * @param narrowest the fewest bytes that are worth cutting off it; its size if it can't be cut
   */
  record Weighed(InputFile file, long weight, long narrowest, Cuts cuts) {}

  private final List<Weighed> files;
  private final int readers;
  private final List<Task> tasks = new ArrayList<>();
  private final List<InputFile> open = new ArrayList<>();
  private final WholeSpans uncut;

  /** Half of a task's bytes of Parquet, so that two cuts never move to the same place. */
  private final long reach;

  private double weightLeft;
  private long tasksLeft;

  // The open task's range and weight.
  private long start;
  private long end;
  private double filled;
  private int count;
  private boolean cutsParquet;

  // Tasks inside one large text file share a payload.
  private FileList payload = new FileList(List.of(), Share.ALL, 1);
  private byte[] encoded = payload.encode();

  TaskCutter(List<Weighed> files, long count, int readers, long narrowestParquet) {
    this.files = files;
    this.readers = readers;
    tasksLeft = Math.max(1, count);
    weightLeft = files.stream().mapToDouble(Weighed::weight).sum();
    uncut = new WholeSpans(Math.clamp(UNCUT_IN_A_TABLE / tasksLeft, 1, UNCUT_IN_A_TASK));
    double bytes = weightLeft / (double) tasksLeft / TableFiles.PARQUET_EXPANSION;
    reach = Math.max((long) bytes, narrowestParquet) / 2;
  }

  /** Returns at least one task, and more than were asked for only if there are too many files. */
  List<Task> cut() {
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
      if (!open.isEmpty() && (full || count >= MOST_FILES_IN_A_TASK)) {
        close();
        continue;
      }
      long taken = Math.max(room, least) > rest - least ? rest : Math.max(room, least);
      if (open.isEmpty()) {
        start = from;
        end = from;
      }
      open.add(next.file());
      count += next.file().count();
      if (next.cuts() == Cuts.NOWHERE) {
        uncut.add(end, end + size);
      }
      cutsParquet |= next.cuts() == Cuts.AT_ROW_GROUPS && taken < size;
      end += taken;
      filled += (double) taken * weightPerByte;
      from += taken;
      if (from < size) {
        close();
      }
    }
  }

  private void close() {
    Share share = cutsParquet ? new Share(start, end, reach) : Share.ALL;
    FileList next = new FileList(List.copyOf(open), share, readers);
    if (!next.equals(payload)) {
      payload = next;
      encoded = next.encode();
    }
    tasks.add(new Task(start, Math.max(1, end), Math.round(filled), encoded, uncut.take(end)));
    cutsParquet = false;
    open.clear();
    count = 0;
    weightLeft -= filled;
    filled = 0;
    tasksLeft--;
  }
}
