package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first step of a submit: claims an output path and a job id to upload under.
 *
 * @param key the analyst's name for this submit; repeating it returns the same job
 * @param requestHash identifies what is being submitted; a repeat must carry the same
 * @param firstTriedAt when the key was first sent, so that a retry older than the history is
 *     refused
 * @param readVersion the version of {@code output} that the plan reads, zero if it found none
 *     there, or null if it does not read that path. The job publishes only on top of that version.
 * @param tryId a random name for this client's try, with which it can release the reservation
 * @param retry whether the key may start another job after a failure, or after a success with
 *     another {@code requestHash} or {@code inputHash}. It needs a {@code tryId}
 * @param inputHash identifies the files that the plan reads
 * @param remove asks for a job that starts at once, and removes {@code readVersion} of the output
 * @param workers how many tasks can start at once. They are invoked while the client uploads
 * @param reads up to {@link #MOST_READS} outputs that the plan reads, each by the key of its
 *     manifest, or by its path for the newest. A retry never repeats a success that they were made
 *     from
 * @param plannedAfter the {@link KeyStatus#stamp} of the key before planning began. The plan is
 *     refused as outdated if another try has come since, whose input may be newer
 * @param rowsTaken for each of {@code reads}, which of its rows reach the result. Without it, all
 *     are unknown
 * @param inputListing lets a retry find its input unchanged in a copy of the bucket
 */
public record ReserveRequest(
    String key,
    String requestHash,
    long firstTriedAt,
    String output,
    boolean replace,
    @Nullable Long readVersion,
    @Nullable String tryId,
    boolean retry,
    @Nullable String inputHash,
    boolean remove,
    int workers,
    @Nullable List<String> reads,
    @Nullable String plannedAfter,
    @Nullable List<RowsTaken> rowsTaken,
    @Nullable InputListing inputListing) {
  public static final int MOST_READS = 4096;

  /** The most bytes of a request's JSON. */
  public static final int MOST_BYTES = 1 << 20;

  /** For a client that knows its input only by its hash. */
  public ReserveRequest(
      String key,
      String requestHash,
      long firstTriedAt,
      String output,
      boolean replace,
      @Nullable Long readVersion,
      @Nullable String tryId,
      boolean retry,
      @Nullable String inputHash,
      boolean remove,
      int workers,
      @Nullable List<String> reads,
      @Nullable String plannedAfter,
      @Nullable List<RowsTaken> rowsTaken) {
    this(
        key,
        requestHash,
        firstTriedAt,
        output,
        replace,
        readVersion,
        tryId,
        retry,
        inputHash,
        remove,
        workers,
        reads,
        plannedAfter,
        rowsTaken,
        null);
  }

  /** For a client that has not asked what its key stands for. */
  public ReserveRequest(
      String key,
      String requestHash,
      long firstTriedAt,
      String output,
      boolean replace,
      @Nullable Long readVersion,
      @Nullable String tryId,
      boolean retry,
      @Nullable String inputHash,
      boolean remove,
      int workers,
      @Nullable List<String> reads) {
    this(
        key,
        requestHash,
        firstTriedAt,
        output,
        replace,
        readVersion,
        tryId,
        retry,
        inputHash,
        remove,
        workers,
        reads,
        null,
        null);
  }

  /** For a client that does not say how many workers it needs. */
  public ReserveRequest(
      String key,
      String requestHash,
      long firstTriedAt,
      String output,
      boolean replace,
      @Nullable Long readVersion,
      @Nullable String tryId,
      boolean retry,
      @Nullable String inputHash,
      boolean remove) {
    this(
        key,
        requestHash,
        firstTriedAt,
        output,
        replace,
        readVersion,
        tryId,
        retry,
        inputHash,
        remove,
        0,
        null);
  }

  /** For a job whose key never starts another. */
  public ReserveRequest(
      String key,
      String requestHash,
      long firstTriedAt,
      String output,
      boolean replace,
      @Nullable Long readVersion,
      @Nullable String tryId) {
    this(key, requestHash, firstTriedAt, output, replace, readVersion, tryId, false, null, false);
  }

  /** Asks to remove an output, provided that this version is still its newest. */
  public static ReserveRequest removal(String key, long firstTriedAt, String output, long version) {
    return new ReserveRequest(
        key, "rm", firstTriedAt, output, true, version, null, false, null, true);
  }

  /** For a job that does not read its output path, from a client that never releases. */
  public ReserveRequest(
      String key, String requestHash, long firstTriedAt, String output, boolean replace) {
    this(key, requestHash, firstTriedAt, output, replace, null, null);
  }
}
