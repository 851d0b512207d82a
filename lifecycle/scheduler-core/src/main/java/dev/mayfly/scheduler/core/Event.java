package dev.mayfly.scheduler.core;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.PutStep;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Something that happened to the leader. Events must be handled in the order in which they arrived,
 * ticks included. Connections and requests have positive numbers that the driver never reuses.
 */
public sealed interface Event {
  /**
   * Lets time pass. Send one about every 50 ms, and none while the last is still queued: only ticks
   * age leases, so a backlog or a pause does not count against workers.
   */
  record Tick() implements Event {}

  /**
   * A connection's first frame, with a ticket that this cluster signed. The core answers it.
   *
   * @param worker from {@code WorkerIds}
   * @param ticketExpired if so, only a worker that is already known gets in
   */
  record Dialled(
      long connection, String worker, long invocation, boolean ticketExpired, Hello hello)
      implements Event {}

  /** A later frame. The driver acknowledges heartbeats itself, and also passes them on. */
  record Received(long connection, FromWorker message) implements Event {}

  /** The connection is closed. */
  record Disconnected(long connection) implements Event {}

  /**
   * The platform answered an {@link Effect.Invoke}, or could not be reached.
   *
   * @param detail the platform's error, or what the worker returned
   */
  record InvocationEnded(long invocation, InvocationResult result, String detail)
      implements Event {}

  /** How an invocation ended. */
  enum InvocationResult {
    /** The function returned. */
    RETURNED,
    /** The platform says that the function crashed, failed or timed out. */
    DIED,
    /** 429: it never started. */
    THROTTLED,
    /** The call failed, so it may or may not be running. */
    UNKNOWN
  }

  /** An operator wants no task on a host for so long. Zero ends that. It is not answered. */
  record Drain(String host, Duration period) implements Event {}

  /** Who sent a request. */
  record Caller(String analyst, boolean admin) {}

  /**
   * Answered with {@link Effect.Answer} or {@link Effect.Refuse}, as are the next five.
   *
   * @param body with its output path normalised
   * @param seen the newest manifest at that path in storage
   * @param machineMs the machine's own clock, if the core's may lag it
   * @param marks what storage says of the key, if it is one that leaves marks
   * @param level that of the client's release, or zero for the leader's
   */
  record Reserve(
      long request,
      Caller caller,
      ReserveRequest body,
      PublishedVersion seen,
      long machineMs,
      KeyMarks marks,
      int level)
      implements Event {
    public Reserve(long request, Caller caller, ReserveRequest body, PublishedVersion seen) {
      this(request, caller, body, seen, 0, KeyMarks.NONE, 0);
    }
  }

  /** Starts a reserved job. */
  record Submit(long request, Caller caller, String job, JobSpec spec, String inputHash)
      implements Event {
    /** For a client that does not say which try made the plan. */
    public Submit(long request, Caller caller, String job, JobSpec spec) {
      this(request, caller, job, spec, "");
    }
  }

  /** Raises those of a job's deadline and cost limit that are given. */
  record Raise(long request, Caller caller, String job, JobLimits limits) implements Event {}

  /** Cancels a job. */
  record Cancel(long request, Caller caller, String job) implements Event {}

  /** Gives up one try's share in a reservation. */
  record Release(long request, Caller caller, String job, String key, String tryId)
      implements Event {
    /** For a try whose job is known. Otherwise the job is empty, and the key names the try. */
    public Release(long request, Caller caller, String job, String tryId) {
      this(request, caller, job, "", tryId);
    }
  }

  /** Notes that a job's result is being pruned. The driver has checked whose path it is. */
  record Prune(long request, String job) implements Event {}

  /** A step of a put. Answered with {@link Effect.PutAnswer} or a refusal. */
  record Put(long request, PutStep step) implements Event {}

  /**
   * Asks about a key of the catalog. Answered with {@link Effect.KeyAnswer} or a refusal.
   *
   * @param colleague whether the caller may learn what statement another user has spent it on
   */
  record AskKey(long request, Caller caller, CommitKey key, boolean colleague) implements Event {
    public AskKey(long request, Caller caller, CommitKey key) {
      this(request, caller, key, false);
    }
  }

  /** A gateway waits for work at other catalogs. Answered with {@link Effect.Errands}. */
  record AskErrands(long request) implements Event {}

  /** It is not answered, since an errand is handed out again until its report has counted. */
  record Reported(ErrandReport report) implements Event {}

  /** Compares the log with the bucket. Answered with {@link Effect.Vouched} or a refusal. */
  record Vouch(long request, Kind kind) implements Event {
    /** What else to do. */
    public enum Kind {
      /** Nothing. */
      LOOK,
      /** Write a marker, so that the loss of what the bucket holds now would be noticed. */
      MARK,
      /** Give up what is lost. */
      ACCEPT_LOSS,
      /** The same, and give up the commits of the catalog that follow a missing object too. */
      GIVE_UP_COMMITS;

      public boolean accepts() {
        return this == ACCEPT_LOSS || this == GIVE_UP_COMMITS;
      }
    }
  }

  /** An {@link Effect.Chore} has ended. Each gets exactly one of these. */
  record ChoreEnded(long chore, ChoreResult result) implements Event {}

  /** What came of a chore. */
  sealed interface ChoreResult {}

  /** A put, a manifest or a delete is done. */
  record Done() implements ChoreResult {}

  /** As {@link Done}, but an earlier try may yet take effect too. */
  record DoneOnRetry() implements ChoreResult {}

  /** Storage lacks the witness that some work was to be done beside. */
  record OtherDisk() implements ChoreResult {}

  /** A scratch bucket exists, and denies the work. */
  record Shut() implements ChoreResult {}

  /** Keys, each with the time at which the store says that it took it, or zero. */
  record Dated(Map<String, Long> storedAtMs) implements ChoreResult {}

  /** The bytes of an object. */
  record Got(ByteString bytes) implements ChoreResult {}

  /** The full keys under a prefix. */
  record Listed(List<String> keys) implements ChoreResult {}

  /**
   * What storage holds of a job's output.
   *
   * @param lostKeys files that storage is sure are missing, or that have other bytes
   * @param seen the newest manifest at the output path
   */
  record Checked(List<String> lostKeys, PublishedVersion seen) implements ChoreResult {}

  /**
   * What a job has published.
   *
   * @param version of its newest manifest, or zero if it has none
   * @param files every key that its manifests name, or may name if one cannot be read
   */
  record Found(long version, Set<String> files) implements ChoreResult {}

  /** The store can never hold the key of a manifest. */
  record Unstorable(String reason) implements ChoreResult {}

  /**
   * Versions that have all their files, tombstones too, those that don't, and those that were not
   * read. Newest first.
   */
  record Surveyed(List<ManifestKey> whole, List<ManifestKey> broken, List<ManifestKey> unread)
      implements ChoreResult {
    public Surveyed(List<ManifestKey> whole, List<ManifestKey> broken) {
      this(whole, broken, List.of());
    }
  }

  /** The chore failed, or its outcome is unknown. The core asks again later. */
  record Failed(String reason) implements ChoreResult {}
}
