package dev.mayfly.api.task;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import java.io.Closeable;
import java.io.DataOutput;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * The engine's file readers, for a {@link TaskJob}. The job plans a stage with {@link #tasks}, and
 * keeps the reader in that stage's code, which calls {@link #open}.
 */
public interface TableReader extends Serializable {
  /** A good {@code minSplit} for a stage that reads a table. Any position is a valid cut. */
  long MIN_SPLIT = 1 << 20;

  /**
   * Reads these columns of the files at a location, with a table's options.
   *
   * @throws BadInputException if an option is unknown or has a bad value
   */
  static TableReader of(String location, Schema columns, Map<String, String> options) {
    return ServiceLoader.load(Factory.class, Factory.class.getClassLoader())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("mayfly-formats is not on the class path"))
        .create(location, columns, options);
  }

  /** Pins the files, and divides them into tasks that each read about this many bytes of text. */
  List<TaskGraph.Task> tasks(Catalog catalog, long bytesPerTask) throws IOException;

  /**
   * Starts or resumes the range of one of those tasks. It takes what {@link Rows#save} wrote from
   * the saved state, so read and write the task's own state on the same side of that.
   */
  Rows open(TaskContext context) throws IOException;

  /** The rows of one task. One thread uses it. */
  interface Rows extends Closeable {
    /**
     * Does one step's work. The batch may be empty, and the next call overwrites it.
     *
     * @return null once the range is covered
     * @throws BadInputException if the data is bad
     */
    @Nullable Batch next() throws IOException;

    /** What {@link ResumableTask#position} should return, once the last batch has been used. */
    long position();

    /** Saves what it takes to go on after the last batch. */
    void save(DataOutput state) throws IOException;

    /** Reads only up to an earlier end, for {@link ResumableTask#narrow}. */
    void narrow(long end);
  }

  /** What the engine implements. */
  interface Factory {
    TableReader create(String location, Schema columns, Map<String, String> options);
  }
}
