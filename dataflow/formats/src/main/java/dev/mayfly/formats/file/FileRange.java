package dev.mayfly.formats.file;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import java.time.Duration;

/**
 * The part of a file that a task owns: the records or the whole compressed file that start in
 * {@code [from, to)}, or the Parquet rows that those positions stand for.
 *
 * @param lifetime about how long a worker lives
 * @param share the planned part of the file, within which the range lies
 * @param cursor where an earlier attempt stopped, which overrides {@code from}, or {@link #UNKNOWN}
 */
public record FileRange(
    FileSource source,
    Duration lifetime,
    InputFile file,
    Share share,
    long from,
    long to,
    long cursor,
    Bookmark bookmark) {
  /** The cursor of a reader that has not yet found its first record. */
  public static final long UNKNOWN = -1;

  /** Whether nothing of the file has been read, by this task or by one before it. */
  public boolean isAtStart() {
    return from == 0 && cursor == UNKNOWN;
  }

  /** The same range with another end. */
  public FileRange endingAt(long end) {
    return new FileRange(source, lifetime, file, share, from, end, cursor, bookmark);
  }

  /** The same range, with its bytes from elsewhere. */
  public FileRange readFrom(FileSource other) {
    return new FileRange(other, lifetime, file, share, from, to, cursor, bookmark);
  }
}
