package dev.mayfly.api.task;

import dev.mayfly.api.data.Schema;
import java.io.Serializable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A file, pinned when the job was planned. Reading it fails the job if it has changed.
 *
 * @param checksums for a file that an earlier job published, the CRC-32C of each {@linkplain
 *     #blockBytes block} of it, and of what is left. Empty for a user's own file.
 * @param folder the folder that users see it in. For a published file, that is the output's path.
 * @param written for a published file, what its manifest says of it
 * @param amendments for a file of a table, how that table's rows differ from those that it holds
 * @param run set if this stands for several files. Its key is then that of the first, its size
 *     their total and its ETag their digest, so it can't be read
 * @param modifiedMs when the store took it, or zero. Only a listing gives that, so it plays no part
 *     in equality
 */
public record InputFile(
    String key,
    long size,
    String etag,
    List<Integer> checksums,
    String folder,
    @Nullable Contents written,
    @Nullable Amendments amendments,
    @Nullable Run run,
    long modifiedMs)
    implements Serializable {
  /** Fixed by the manifest's format. */
  public static final int BLOCK_BYTES = 1 << 20;

  /** The columns of a published file, and how many rows it has. */
  public record Contents(Schema columns, long rows) implements Serializable {}

  /**
   * Files of one folder and format that followed one another when they were listed. Only {@link
   * Catalog#survey} gives runs.
   *
   * @param after the name in that folder that came before the first, if any
   * @param last the name of the last
   * @param fingerprints a short hash of each, which tells it from a file that has arrived since
   */
  public record Run(String after, String last, int[] fingerprints) implements Serializable {}

  public InputFile {
    checksums = List.copyOf(checksums);
  }

  /** A file whose time is not known. */
  public InputFile(
      String key,
      long size,
      String etag,
      List<Integer> checksums,
      String folder,
      @Nullable Contents written,
      @Nullable Amendments amendments,
      @Nullable Run run) {
    this(key, size, etag, checksums, folder, written, amendments, run, 0);
  }

  /** A file whose rows are just those that it holds. */
  public InputFile(
      String key,
      long size,
      String etag,
      List<Integer> checksums,
      String folder,
      @Nullable Contents written) {
    this(key, size, etag, checksums, folder, written, null, null);
  }

  /** A file of which no manifest tells. */
  public InputFile(String key, long size, String etag, List<Integer> checksums, String folder) {
    this(key, size, etag, checksums, folder, null);
  }

  /** A file that users see where its key says. */
  public InputFile(String key, long size, String etag, List<Integer> checksums) {
    this(key, size, etag, checksums, key.substring(0, Math.max(0, key.lastIndexOf('/'))));
  }

  /** A user's own file. */
  public InputFile(String key, long size, String etag) {
    this(key, size, etag, List.of());
  }

  public InputFile amendedBy(@Nullable Amendments table) {
    return new InputFile(key, size, etag, checksums, folder, written, table, run, modifiedMs);
  }

  public InputFile standingFor(@Nullable Run files) {
    return new InputFile(
        key, size, etag, checksums, folder, written, amendments, files, modifiedMs);
  }

  public InputFile modifiedAt(long timeMs) {
    return timeMs == modifiedMs
        ? this
        : new InputFile(key, size, etag, checksums, folder, written, amendments, run, timeMs);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof InputFile that
        && key.equals(that.key)
        && size == that.size
        && etag.equals(that.etag)
        && checksums.equals(that.checksums)
        && folder.equals(that.folder)
        && Objects.equals(written, that.written)
        && Objects.equals(amendments, that.amendments)
        && Objects.equals(run, that.run);
  }

  @Override
  public int hashCode() {
    return Objects.hash(key, size, etag);
  }

  /** How many files it stands for. */
  public int count() {
    return run == null ? 1 : run.fingerprints().length;
  }

  /** How many files these stand for. */
  public static long count(List<InputFile> files) {
    return files.stream().mapToLong(file -> file.count()).sum();
  }

  /** What to call it in a message. Users know a published file by its output's path. */
  public String name() {
    return written == null ? key : "the output '%s', file %s".formatted(folder, key);
  }

  /**
   * How many bytes each of its checksums covers, or 1 if it has none. That is {@link #BLOCK_BYTES}
   * or a smaller power of two, and only one of those can give their number.
   */
  public int blockBytes() {
    if (checksums.size() < 2) {
      return checksums.isEmpty() ? 1 : BLOCK_BYTES;
    }
    long least = Math.ceilDiv(size, checksums.size());
    return Math.clamp(Long.highestOneBit(2 * least - 1), 1, BLOCK_BYTES);
  }

  /** Whether an earlier job wrote it. */
  public boolean isPublished() {
    return !checksums.isEmpty();
  }
}
