package dev.mayfly.formats;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.TaskContext;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads a job's own segment as a file, and blames storage where a file's user would be blamed. */
final class SegmentStream extends FilterInputStream {
  private final String key;

  private SegmentStream(InputStream checked, String key) {
    super(checked);
    this.key = key;
  }

  static InputStream open(TaskContext task, InputFile file, long offset, long length)
      throws IOException {
    return new SegmentStream(task.read(file, offset, length), file.key());
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  /** A checked stream asks storage for nothing before this. */
  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    try {
      return in.read(into, at, length);
    } catch (BadInputException e) {
      throw (IOException) new LostObjectException(key, "is missing or damaged").initCause(e);
    }
  }
}
