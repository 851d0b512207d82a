package dev.mayfly.api.task;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;

/** What one attempt of a task may see and touch. The read methods are thread-safe. */
public interface TaskContext {
  /** The {@link #lifetime} where there is no cap, as in the test kit. */
  Duration UNLIMITED = Duration.ofNanos(Long.MAX_VALUE);

  /** The longest note that a segment may carry. */
  int NOTE_BYTES = 24 << 10;

  /** The index of the planned task that this one is, or was split from. */
  int origin();

  /** This task's payload. Do not modify it. */
  byte[] payload();

  /** The first position of the range. A task made by a split starts inside its origin's range. */
  long start();

  /** The end of the range when the attempt began, exclusive. See {@link ResumableTask#narrow}. */
  long end();

  /** The position of the last checkpoint, or {@link #start} if there is none. */
  long position();

  /** What the last checkpoint's {@link Snapshot#state} received, or empty if there is none. */
  Optional<DataInputStream> savedState();

  /** What the last checkpoint's {@link Snapshot#keep} received, in order. */
  List<StoredObject> keptState();

  /**
   * The committed segments of one of the stage's inputs, by origin and then by position. The list
   * is the same for every attempt that shares a checkpoint.
   */
  List<Segment> input(int index);

  /**
   * Streams a range of an input file, and retries stalls. Closing early is cheap. Bytes of a file
   * that has checksums are checked before they are delivered.
   *
   * @throws BadInputException if the file is gone, has changed or is corrupt
   */
  InputStream read(InputFile file, long offset, long length) throws IOException;

  /** A read of this file probably fetches whole blocks of this size, in order to check them. */
  default int blockBytes(InputFile file) {
    return file.blockBytes();
  }

  /** Lists the store as it is now, so two attempts may get different answers. */
  default FileLister lister() {
    return FileLister.NONE;
  }

  /**
   * Streams a range of an object that a task wrote. A read of the whole object checks its checksum
   * before it delivers the last byte. Whoever reads a part checks that part, and throws {@link
   * LostObjectException} on a mismatch.
   *
   * @throws LostObjectException if it is gone or corrupt; its writer then runs again
   */
  InputStream read(StoredObject object, long offset, long length) throws IOException;

  /**
   * Starts a segment of this task's output. It must be finished by the end of the next snapshot or
   * the last step, and is committed with that checkpoint.
   *
   * @param extension the end of its key, such as {@code csv}
   */
  ObjectWriter createSegment(String extension) throws IOException;

  /**
   * Starts a segment that only later stages of this job will read, and that is never published. If
   * it is small, it may travel in the log and not be in storage. Its readers must have this stage
   * as an input, or have been planned by a task that had.
   */
  default ObjectWriter createPassingSegment(String extension) throws IOException {
    return createSegment(extension);
  }

  /**
   * Starts a segment that a table is to name. If the job writes a table of another catalog, it lies
   * among that table's files, and its key has the form {@code s3://BUCKET/KEY}.
   */
  default ObjectWriter createTableFile(String extension) throws IOException {
    return createSegment(extension);
  }

  /**
   * Whether the job has written so much that its notes are now kept in storage. A task should then
   * write few and large segments, since one task may have to hold the notes of all.
   */
  default boolean isInAVeryLargeJob() {
    return false;
  }

  /**
   * Asks storage for the size of an input file, by its key or as {@code s3://BUCKET/KEY}. A file
   * that is missing or denied fails the job.
   */
  default long sizeOf(String name) throws IOException {
    throw new UnsupportedOperationException("this task can't ask storage for sizes");
  }

  /**
   * Attaches a note, such as an index or statistics, to a segment that was finished since the last
   * snapshot. It is committed with the segment, and later stages get it without a request.
   */
  void annotate(StoredObject segment, byte[] note);

  /**
   * Declares that such a segment is only for later stages to read. A large job then keeps its note
   * in storage, where it does not count against the limit for notes, and lists it after the other
   * segments of its checkpoint.
   */
  default void allowBundling(StoredObject segment) {}

  /** The note of one of the segments from {@link #input}. It is empty if there is none. */
  ByteBuffer note(Segment segment);

  /** Starts a piece of state or spilled data, which lives on only through {@link Snapshot#keep}. */
  ObjectWriter createState() throws IOException;

  /**
   * Returns a read-only value that this stage's tasks share while their worker stays warm, such as
   * a broadcast table. It is loaded again when the stage or its input segments differ, and after a
   * roll-back.
   */
  <T> T shared(String name, Callable<T> loader) throws Exception;

  /**
   * Says that this task has nearly all of its input, so that the link is about to idle. If another
   * task of the stage waits, the worker may then open that one's input on another thread. Only the
   * first call counts, and only the thread that steps the task may make it.
   *
   * @param name stands for what the opener does, within the stage's code
   */
  default void openAhead(String name, InputOpener opener) {}

  /**
   * Takes over the input that was {@link #openAhead opened ahead} under this name for exactly this
   * task and range, if it was. The task then has no saved state.
   */
  default <T extends AutoCloseable> Optional<T> openedAhead(String name, Class<T> type) {
    return Optional.empty();
  }

  /**
   * Tells the job something about its input. It counts once the next checkpoint or the task's
   * result is committed, and a roll-back takes back its count. Only the thread that steps the task
   * may call this.
   */
  void report(Finding finding);

  /** Says that the task has taken in so many more rows, for the table of where its time went. */
  default void countRows(long rows) {}

  /**
   * Returns a counter of the rows that one step of the task gives, for that table too. A stage
   * shows the sums of its first 64 names.
   */
  default LongConsumer rowsOf(String operator) {
    return _ -> {};
  }

  /** The heap, in bytes, that the task may fill, shared values included. */
  long memoryBudget();

  /** About how long a worker lives, and so the longest that any attempt can run. */
  default Duration lifetime() {
    return UNLIMITED;
  }

  /** The link and the store, and this job's share of the store when the attempt began. */
  default Speeds speeds() {
    return Speeds.CLOUD;
  }

  /** About how many bytes a worker can fetch in a life. State must be well below that. */
  default long bytesInALife() {
    return (long) (speeds().linkBytesPerSecond() * (double) lifetime().toMillis() / 1000);
  }

  /**
   * Says how long a successor would take, after its restore, to get back to where this attempt is
   * now. A task that would have to read input again says so as it goes, and is then the last to be
   * asked for its slot.
   */
  default void resumeWouldTake(Duration time) {}
}
