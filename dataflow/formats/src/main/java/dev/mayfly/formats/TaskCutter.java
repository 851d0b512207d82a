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

  private static final int STEPS_TO_DOUBLE = 128;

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

  /** Unless it is zero, Parquet files are cut only at multiples of this. */
  private final long parquetStep;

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

  TaskCutter(
      List<Weighed> files, long count, int readers, long narrowestParquet, long parquetStep) {
    this.parquetStep = parquetStep;
    this.files = files;
    this.readers = readers;
    tasksLeft = Math.max(1, count);
    weightLeft = files.stream().mapToDouble(Weighed::weight).sum();
    uncut = new WholeSpans(Math.clamp(UNCUT_IN_A_TABLE / tasksLeft, 1, UNCUT_IN_A_TASK));
    double bytes = weightLeft / (double) tasksLeft / TableFiles.PARQUET_EXPANSION;
    reach = Math.max(Math.max((long) bytes, parquetStep), narrowestParquet) / 2;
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
    long size = roundedSize(next.file());
    double weightPerByte = (double) next.weight() / (double) size;
    for (long from = 0; from < size; ) {
      double target = tasksLeft > 1 ? weightLeft / (double) tasksLeft : Double.POSITIVE_INFINITY;
      long rest = size - from;
      long room = (long) ((target - filled) / weightPerByte);
      long narrowest = Math.max(next.narrowest(), (long) (target / SLIVER_PARTS / weightPerByte));
      // One byte of a size that was rounded up may stand for none.
      narrowest = Math.max(narrowest, size > next.file().size() ? 2 : 1);
      long step = next.cuts() == Cuts.AT_ROW_GROUPS ? parquetStep : 0;
      long leastLeft = step > 0 ? step / 2 : narrowest;
      long least = step > 0 ? step : narrowest;
      least = rest - least < leastLeft ? rest : least;
      boolean full = room < least / 2 || (double) least * weightPerByte >= target;
      if (!open.isEmpty() && (full || count >= MOST_FILES_IN_A_TASK)) {
        close();
        continue;
      }
      long fitting = step > 0 ? (Math.min(room, rest) + step / 2) / step * step : room;
      long taken = Math.max(fitting, least) > rest - leastLeft ? rest : Math.max(fitting, least);
      long offset = offsetIn(next.file(), from);
      if (open.isEmpty()) {
        start = offset;
        end = offset;
      }
      open.add(next.file());
      count += next.file().count();
      if (next.cuts() == Cuts.NOWHERE) {
        uncut.add(end, end + next.file().size());
      }
      cutsParquet |= next.cuts() == Cuts.AT_ROW_GROUPS && taken < size;
      end += offsetIn(next.file(), from + taken) - offset;
      filled += (double) taken * weightPerByte;
      from += taken;
      if (from < size) {
        close();
      }
    }
  }

  /**
   * A file's size to within 0.4%. Cuts go by this, so that mending a few rows of one file is
   * unlikely to move any cut in the others, whose work a resumed job can then keep.
   */
  static long roundedSize(InputFile file) {
    return rounded(file.size());
  }

  static long rounded(long bytes) {
    long step = Math.max(1, Long.highestOneBit(bytes) / STEPS_TO_DOUBLE);
    return (bytes + step / 2) / step * step;
  }

  /** The byte that stands for a place within a file's rounded size. */
  private static long offsetIn(InputFile file, long place) {
    long rounded = roundedSize(file);
    return place + Math.round((double) place / (double) rounded * (double) (file.size() - rounded));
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
