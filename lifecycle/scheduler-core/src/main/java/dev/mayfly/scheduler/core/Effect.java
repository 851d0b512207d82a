package dev.mayfly.scheduler.core;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.OutputSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.JobFindings;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.Errand;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Something that the core asks its driver to do. The driver must not call back into the core. */
public sealed interface Effect {
  /**
   * Appends a record to the log. The driver batches records into entries and keeps their order. If
   * it cannot tell whether one was appended, it calls {@link SchedulerCore#follow}, and {@link
   * SchedulerCore#lead} again if it still leads.
   */
  record Propose(LogRecord record) implements Effect {}

  /** Sends a frame, if the connection is still open. */
  record Send(long connection, ToWorker message) implements Effect {}

  /** Closes a connection once what was sent is flushed. */
  record Close(long connection) implements Effect {}

  /**
   * Invokes a worker function once, with no retry, with a ticket for this number.
   *
   * @param watched whether to hear how the worker ends, even where invocations are events
   */
  record Invoke(long invocation, String function, boolean watched) implements Effect {}

  /** A request is durable. */
  record Answer(long request, JobStatus status) implements Effect {}

  /**
   * The log and the bucket agree, in answer to an {@link Event.Vouch}.
   *
   * @param givenUp for a request to accept a loss, what that has cost, in lines for the operator
   */
  record Vouched(long request, List<String> givenUp) implements Effect {}

  /** A step of a put is durable. */
  record PutAnswer(long request, PutStatus status) implements Effect {}

  /** What is known of a key of the catalog. */
  record KeyAnswer(long request, CommitKeyStatus status) implements Effect {}

  /** What a gateway is to do at other catalogs, which may be nothing. */
  record Errands(long request, List<Errand> errands) implements Effect {}

  /** A request is refused. */
  record Refuse(long request, Refusal refusal) implements Effect {}

  /** Wakes clients that wait for a job. */
  record JobEnded(String job) implements Effect {}

  /**
   * Emitted on every member for every record, for audit trails and checkers.
   *
   * @param token the fencing token that a grant was given, otherwise zero
   */
  record Applied(LogRecord record, Outcome outcome, long token) implements Effect {}

  /** Adds to a counter, or records a duration in seconds, as the metric says. */
  record Measured(Metric metric, String label, double value) implements Effect {}

  /** Work in storage, done off the core's thread and answered with {@link Event.ChoreEnded}. */
  record Chore(long chore, StorageWork work) implements Effect {}

  /** What a chore is to do. */
  sealed interface StorageWork {}

  /** Stores an object. */
  record Put(String key, ByteString bytes) implements StorageWork {}

  /**
   * Checks that files are as they were written, and looks at a job's path, if it has one: see
   * OutputSites.
   */
  record CheckOutput(String path, String analyst, boolean removes, List<ObjectRef> files)
      implements StorageWork {}

  /** Asks only whether files are there. The answer is as that of a {@link CheckOutput}. */
  record FindFiles(List<ObjectRef> files) implements StorageWork {}

  /** Writes a sealed job's manifest. Its key and bytes must depend on these fields alone. */
  record WriteManifest(
      int format,
      String path,
      long version,
      String job,
      String owner,
      long sealedAtMs,
      OutputSpec output,
      List<ObjectRef> files,
      JobFindings.BadRecords badRecords)
      implements StorageWork {}

  /** Finds the manifests of one job at a path. */
  record FindManifest(String path, String job) implements StorageWork {}

  /**
   * Finds out which versions at a path have all their files: the newest, and these jobs'.
   *
   * @param known if false, a path that storage denies counts as empty
   */
  record SurveyOutput(String path, List<String> jobs, boolean known) implements StorageWork {}

  /** Writes a manifest again as a higher version, with the same job and files. */
  record Reissue(ManifestKey manifest, long version) implements StorageWork {}

  /**
   * Does a read, a {@link Put}, a {@link Reissue} or a {@link Delete} only on a disk that holds the
   * witness, however long it is tried. On another disk it ends with {@link Event.OtherDisk}.
   */
  record BesideWitness(String witness, StorageWork work) implements StorageWork {}

  /** Lists the markers with their times, and makes sure before it leaves out the expected one. */
  record ListMarkers(@Nullable MarkerKey expected) implements StorageWork {}

  /** Asks for one object by name. The answer lists its key if it is there. */
  record FindKey(String key) implements StorageWork {}

  /** Reads a small object. The answer is empty if it is missing, damaged or longer than this. */
  record Get(String key, int mostBytes) implements StorageWork {}

  /** Lists the keys under a prefix. */
  record ListKeys(String prefix) implements StorageWork {}

  /**
   * Lists the first keys above {@code after}, in order. Fewer than {@link #KEYS} are all of them.
   */
  record ListPage(String prefix, String after) implements StorageWork {
    public static final int KEYS = 100_000;
  }

  /** Lists the paths at which the bucket has a manifest. A store may leave some out. */
  record ListOutputs() implements StorageWork {}

  /**
   * Lists a page, deletes or aborts uploads in a scratch bucket. One that is gone or shut lists
   * nothing.
   */
  record InScratch(int bucket, StorageWork work) implements StorageWork {}

  /** Deletes objects. */
  record Delete(List<String> keys) implements StorageWork {}

  /** Discards unfinished multipart uploads under a prefix. Any thread may test their keys. */
  record AbortUploads(String prefix, Predicate<String> dead) implements StorageWork {}
}
