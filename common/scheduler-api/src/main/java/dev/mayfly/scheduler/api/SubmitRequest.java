package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The second step of a submit: the planned job, whose large parts are already in storage. The
 * fields mean what they do in job.proto.
 */
public record SubmitRequest(
    String name,
    @Nullable Part jar,
    List<Stage> stages,
    String format,
    List<Column> columns,
    @Nullable String source,
    @Nullable JobLimits limits,
    @Nullable Transaction transaction,
    @Nullable Resumable resumable,
    @Nullable Phase phase,
    @Nullable StatementTry statement) {
  /** The name of a job that lists a large table for a plan. */
  public static final String LISTING = "list files";

  /** For a job that is submitted whole. */
  public SubmitRequest(
      String name,
      @Nullable Part jar,
      List<Stage> stages,
      String format,
      List<Column> columns,
      @Nullable String source,
      @Nullable JobLimits limits,
      @Nullable Transaction transaction,
      @Nullable Resumable resumable) {
    this(name, jar, stages, format, columns, source, limits, transaction, resumable, null, null);
  }

  /** For a job that does not use the catalog. */
  public SubmitRequest(
      String name,
      @Nullable Part jar,
      List<Stage> stages,
      String format,
      List<Column> columns,
      @Nullable String source,
      @Nullable JobLimits limits) {
    this(name, jar, stages, format, columns, source, limits, null, null);
  }

  /** With no source to show, and the cluster's limits. */
  public SubmitRequest(
      String name, @Nullable Part jar, List<Stage> stages, String format, List<Column> columns) {
    this(name, jar, stages, format, columns, null, null);
  }

  /**
   * Asks that the job's committed work be kept if it fails.
   *
   * @param recipe what a client needs to plan it again. The scheduler only hands it back
   * @param repeatable declares that the code in its JAR reads no clock, no chance and nothing but
   *     its inputs
   */
  public record Resumable(Part recipe, boolean repeatable) {}

  /** Which phase of its job this is. A later one counts only for its stages, reads and writes. */
  public record Phase(String sender, int number, boolean open, boolean readsOutputs) {}

  /** Tasks that run the same code. */
  public record Stage(
      String name,
      Part code,
      List<Integer> inputs,
      List<Task> tasks,
      long minSplit,
      @Nullable Merging merges,
      boolean commits,
      int memoryMb) {
    /** A stage that neither merges nor commits. */
    public Stage(String name, Part code, List<Integer> inputs, List<Task> tasks, long minSplit) {
      this(name, code, inputs, tasks, minSplit, null, false, 0);
    }
  }

  /** Says that a stage merges the segments of the one before it. */
  public record Merging(int mostParts, boolean shrinks) {}

  /** One task, which covers positions {@code [start, end)}. */
  public record Task(
      long start, long end, long weight, @Nullable Part payload, @Nullable List<Long> uncut) {
    /** A task that may be cut anywhere. */
    public Task(long start, long end, long weight, @Nullable Part payload) {
      this(start, end, weight, payload, null);
    }
  }

  /** Bytes, either {@code inline} or {@code stored}. */
  public record Part(byte @Nullable [] inline, @Nullable Stored stored) {}

  /**
   * A range of an object in the job's folder, with the range's SHA-256 in hexadecimal.
   *
   * @param crc32c unsigned; if given, workers check it instead of the hash, which is cheaper
   */
  public record Stored(
      String name, long offset, long length, String sha256, @Nullable Long crc32c) {}

  /** A column of the output. */
  public record Column(String name, String type) {}
}
