package dev.mayfly.chaos.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are Unix milliseconds on one clock that never goes back. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** When a request was first sent, and when its answer came. */
  record Span(long sent, long answered) {}

  /** The first line. */
  record Began(int formatVersion, long at, long seed) implements Event {}

  /** An analyst is about to submit a key for the first time. */
  record Planned(String key, Work work, String output, boolean replace, List<Stage> stages)
      implements Event {}

  /** The result of a job that was retried after each deadline, until it succeeded. */
  record Resumed(String job, Work work, long inheritedTasks, Rows rows, Rows badRecords)
      implements Event {}

  /** A job has ended, after the scheduler had confirmed that it has ample time. */
  record Raised(String job, boolean metItsDeadline) implements Event {}

  /** The shape of a planned stage. */
  record Stage(List<Integer> inputs, List<Range> tasks) {}

  /** The positions {@code [start, end)}. */
  record Range(long start, long end) {}

  /** What an analyst can ask. */
  enum Verb {
    SUBMIT,
    STATUS,
    CANCEL
  }

  /**
   * A request that the scheduler answered with a job.
   *
   * @param key the submit key of the job that was meant
   * @param started whether the job had got past its reservation
   * @param grants a count that only grows, so that a stale answer shows
   */
  record Answered(
      Span span,
      Verb verb,
      String key,
      String job,
      JobState state,
      boolean started,
      long grants,
      @Nullable String manifest,
      @Nullable String failure)
      implements Event {}

  /** A request that was refused for good. */
  record Refused(Span span, Verb verb, String key, Refusal.Reason reason, String message)
      implements Event {}

  /** A request whose outcome stayed unknown. */
  record Unanswered(Span span, Verb verb, String key, String problem) implements Event {}

  /** A client was told to wait, and why. */
  record Waited(long at, String notice) implements Event {}

  /** Every key under an output path. */
  record Listed(Span span, String path, List<String> keys) implements Event {}

  /** A manifest, and the rows of the files that it names, which all matched their checksums. */
  record Read(
      Span span,
      String manifest,
      String sha256,
      List<String> files,
      Rows rows,
      List<String> lists,
      Rows badRecords)
      implements Event {}

  /** A listed manifest that was malformed, or named a file that is missing or different. */
  record Unreadable(Span span, String manifest, String problem) implements Event {}

  /** The files of a folder that was put, and those found under its prefix a moment later. */
  record Stored(Span span, Map<String, String> put, Map<String, String> found) implements Event {}

  /** The files that a query was given of the folder that is put again and again. */
  record Queried(Span span, Map<String, String> found) implements Event {}

  /** A job that added an entry to the shared list has succeeded, after this many plans. */
  record Appended(String entry, int plans) implements Event {}

  /** The key of an append that had succeeded was retried, and got this job. */
  record Retried(String succeeded, String answer) implements Event {}

  /** The shared list after the run. */
  record Entries(List<String> entries) implements Event {}

  /** Storage applied a write of this key long after its client had given it up. */
  record WrittenLate(String key) implements Event {}

  /** What a last prune or removal left of the versions that it was to delete. */
  record Undeleted(List<String> keys) implements Event {}

  /**
   * The owner of a folder is about to publish these entries there, or with none to remove them.
   *
   * @param repeats whether it only retries the key whose result is there
   */
  record Changing(long at, List<String> entries, boolean repeats) implements Event {}

  /** That change was confirmed. A removal has no manifest. */
  record Changed(long at, @Nullable String manifest) implements Event {}

  /** What a query found in the owner's output. */
  record Found(Span span, List<String> entries) implements Event {}

  /** Another analyst was not refused something in the owner's folder. */
  record Trespassed(String deed, String path) implements Event {}

  /**
   * A statement under the key of this number has succeeded. It added a row of that number to a
   * table, or one to its counter.
   *
   * @param job the one that committed
   */
  record Wrote(Span span, String table, long number, String job, boolean repeat) implements Event {}

  /** The numbers that a query found in a table. */
  record Selected(Span span, String table, List<Long> numbers) implements Event {}

  /** A statement failed, and not for a conflict or for want of a cluster. */
  record StatementFailed(String sql, String problem) implements Event {}

  /** What a job's folder held after the run. */
  record Left(Span span, String job, List<String> keys) implements Event {}

  /** The load has stopped, every job had its time to end, and storage was read once more. */
  record Settled(long at) implements Event {}

  /** A fault that was carried out. The span is that of the signal or call that began it. */
  record Fault(Span span, String kind, String target) implements Event {}

  /** From a loss of the leader until every holder of a lease was connected to the next one. */
  record Rejoined(Span span, String fault) implements Event {}

  /** An object that is about to be deleted or corrupted on purpose. */
  record Damaged(long at, String key) implements Event {}

  /** The tokens of the attempts that workers began, going by what their hosts saw them print. */
  record Begun(List<Long> tokens) implements Event {}

  /** Something that a part of the cluster says it did this often. */
  record Counted(String what, long times) implements Event {}

  /** The run itself went wrong, or the cluster did not recover from a fault. */
  record Broke(long at, String problem) implements Event {}
}
