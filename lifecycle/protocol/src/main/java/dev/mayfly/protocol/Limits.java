package dev.mayfly.protocol;

/** Sizes that both ends of a connection rely on. */
public final class Limits {

  /** The largest frame from a worker that has not yet shown a ticket. */
  public static final int HELLO_BYTES = 4 << 10;

  /** The most saved state that travels inside a checkpoint. */
  public static final int INLINE_STATE = 4 << 10;

  /**
   * The most code, payload or segment list that travels inside a grant, for each part, as a rule.
   */
  public static final int INLINE_BLOB = 32 << 10;

  /**
   * The most that all of a grant's inline segment lists hold together, unless its task is its
   * stage's only one.
   */
  public static final int INLINE_LISTS = 128 << 10;

  /** The largest checkpoint. Like a job's specification, it must fit in one entry of the log. */
  public static final int CHECKPOINT_BYTES = 24 << 20;

  /**
   * The largest frame on a worker's connection, in either direction. A grant that resumes from the
   * largest checkpoint still has room for every inline part.
   */
  public static final int FRAME_BYTES = CHECKPOINT_BYTES + (1 << 20);

  /** The most characters of a failure's message, and of its stack trace. */
  public static final int FAILURE_TEXT = 8 << 10;

  /** The most characters of a job's query or arguments that the history keeps, to show. */
  public static final int JOB_SOURCE = 8 << 10;

  /** The largest encoded job specification. */
  public static final int JOB_SPEC_BYTES = 24 << 20;

  /** The most planned tasks in one job. */
  public static final int JOB_TASKS = 250_000;

  /** The most spans that one task may ask splits to leave whole. */
  public static final int UNCUT_SPANS = 256;

  /**
   * The most stages in the job of one statement or in any chain of stages, and the most inputs of
   * one stage.
   */
  public static final int JOB_STAGES = 256;

  /** The most inputs of a commit stage, which has one for each statement that writes rows. */
  public static final int COMMIT_INPUTS = 2000;

  private static final int STAGES_PER_STATEMENT = 10;
  private static final int MOST_FURTHER_STAGES = 10_000;

  /** The most tasks in one merge. */
  public static final int MERGE_PARTS = 16;

  /** The positions that a merge's tasks share out, which stand for all keys. */
  public static final long MERGE_POSITIONS = 1L << 40;

  /** The most bytes of notes that the segments of one job may have in the log. */
  public static final long JOB_NOTE_BYTES = 256 << 20;

  private Limits() {}

  /** The most stages that a job may start with, if its commit stage has so many inputs. */
  public static int stagesFor(int commitInputs) {
    return JOB_STAGES
        + Math.clamp(STAGES_PER_STATEMENT * (commitInputs - 1L), 0, MOST_FURTHER_STAGES);
  }
}
