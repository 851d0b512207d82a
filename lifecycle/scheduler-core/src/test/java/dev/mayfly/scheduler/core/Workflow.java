package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.SavedResult;
import dev.mayfly.proto.SavedState;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs keyed tasks on a rig, one at a time, and keeps the days that each output would hold. */
final class Workflow {
  static final String DONE = "done";

  private record Output(String job, long version, boolean removed, List<Integer> days) {
    static final Output NONE = new Output("", 0, false, List.of());
  }

  final Rig rig = new Rig(4);
  Event.Caller caller = ANA;
  boolean retry = true;

  /** Whether a user has given the key, and the client has not drawn it. */
  boolean keyed = true;

  boolean nextJobFails;

  boolean allowLoop;
  List<String> lookups = List.of();

  /** Whether tasks read more outputs than they can name. */
  boolean readsCut;

  /** How often a tool has given the files other ETags. */
  int copies;

  @Nullable String alsoReads;
  private OnChange onChange = OnChange.REFUSE;
  private final Map<String, Output> outputs = new HashMap<>();

  List<Integer> days(String path) {
    return at(path).days();
  }

  boolean has(String path) {
    return at(path).version() > 0 && !at(path).removed();
  }

  /** Runs some tasks with {@code --on-change}. */
  String with(OnChange choice, Supplier<String> tasks) {
    onChange = choice;
    String answer = tasks.get();
    onChange = OnChange.REFUSE;
    return answer;
  }

  /**
   * Publishes the days of {@code from}, and some more that are in files. Returns {@link #DONE}, or
   * why it failed.
   */
  String run(String key, @Nullable String from, String to, Integer... more) {
    List<Integer> days = new ArrayList<>(from == null ? List.of() : days(from));
    days.addAll(List.of(more));
    List<String> reads = Stream.of(from, alsoReads).filter(Objects::nonNull).toList();
    return task(key, "query", List.of(more).toString(), reads, to, days);
  }

  /** Runs a query on some outputs, and on files that hold this text. */
  String task(
      String key, String query, String files, List<String> reads, String to, List<Integer> days) {
    List<String> keys = reads.stream().filter(this::has).map(this::newestKeyAt).toList();
    String names = Long.toHexString(KeyMarks.shortHash(files));
    return run(
        ReserveRequest.of(key, query, rig.now.toEpochMilli(), to)
            .replace(true)
            .readVersion(reads.contains(to) ? Long.valueOf(has(to) ? at(to).version() : 0) : null)
            .tryId("try" + rig.nextNumber())
            .retry(retry && keyed)
            .onChange(onChange)
            .allowLoop(allowLoop)
            .lookups(lookups)
            .inputHash(files + copies + keys)
            .reads(keys)
            .readsCut(readsCut)
            .plannedAfter(keyed ? rig.core.key(caller.analyst(), key).stamp() : null)
            .inputListing(new InputListing(names, "etags" + copies, 1, files.length(), null))
            .build(),
        days);
  }

  private String run(ReserveRequest request, List<Integer> days) {
    Effect answer = reserve(request);
    if (answer instanceof Effect.Refuse refuse) {
      return refuse.refusal().message();
    }
    String job = idOf(answer);
    if (rig.status(job).state() == JobState.RESERVED) {
      rig.plan(caller, job, stage(1));
      if (nextJobFails) {
        nextJobFails = false;
        rig.nextAttempt("host").fail(Failure.Cause.BAD_INPUT, "");
        return "failed";
      }
      ScriptedWorker worker = rig.nextAttempt("host");
      worker.checksum = days.hashCode();
      worker.finish();
      if (rig.status(job).state() == JobState.PUBLISHING) {
        return "publishing";
      }
      if (rig.status(job).state() == JobState.FAILED) {
        return "failed";
      }
      outputs.put(request.output(), new Output(job, versionOf(job), false, days));
    }
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    return DONE;
  }

  void remove(String path) {
    String key = "rm" + rig.nextNumber();
    String job =
        idOf(
            reserve(ReserveRequest.removal(key, rig.now.toEpochMilli(), path, at(path).version())));
    outputs.put(path, new Output(job, versionOf(job), true, List.of()));
  }

  /** Deletes every manifest of a path but the newest. */
  void prune(String path) {
    rig.manifests.removeIf(old -> old.path().equals(path) && !old.job().equals(at(path).job()));
  }

  /** Deletes every manifest of a path with another tool. */
  void expire(String path) {
    rig.manifests.removeIf(manifest -> manifest.path().equals(path));
    outputs.remove(path);
  }

  /** Puts an older log back, and accepts the loss, which may publish a version again. */
  void restoreLog(byte[] backup) {
    rig.restartFrom(backup);
    acceptLoss();
  }

  /** Restarts on a snapshot that has been changed. */
  void changeLog(UnaryOperator<SavedState.Builder> change) {
    var old = new ByteArrayInputStream(rig.core.snapshot());
    var changed = new ByteArrayOutputStream();
    try {
      change
          .apply(SavedState.parseDelimitedFrom(old).toBuilder())
          .build()
          .writeDelimitedTo(changed);
      old.transferTo(changed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    rig.core.restore(changed.toByteArray());
    rig.failOver();
  }

  /** Has the log drop this share of its results, the oldest, as it does for lack of room. */
  void dropResults(double share) {
    changeLog(
        log -> {
          List<SavedResult> kept =
              log.getResultsList().stream().skip((long) (share * log.getResultsCount())).toList();
          return log.clearResults().addAllResults(kept);
        });
  }

  /** Copies storage's disk. Running the result starts storage on that copy. */
  Runnable copyDisk() {
    Runnable bucket = rig.backUpBucket();
    Map<String, Output> held = Map.copyOf(outputs);
    return () -> {
      bucket.run();
      outputs.clear();
      outputs.putAll(held);
    };
  }

  void acceptLoss() {
    assertThat(rig.request(number -> new Event.Vouch(number, Event.Vouch.Kind.ACCEPT_LOSS)))
        .isInstanceOf(Effect.Vouched.class);
    rig.objects.stream()
        .flatMap(key -> ManifestKey.parse(key).stream())
        .filter(key -> key.version() > at(key.path()).version())
        .forEach(
            key ->
                outputs.put(
                    key.path(),
                    new Output(key.job(), key.version(), key.isTombstone(), days(key.path()))));
  }

  /** Lets every job leave the history. */
  void passAWeek() {
    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(rig.core.jobs()).isEmpty();
  }

  private Effect reserve(ReserveRequest request) {
    Output newest = at(request.output());
    rig.published =
        PublishedVersion.newBuilder()
            .setVersion(newest.version())
            .setRemoved(newest.removed())
            .setOwner("ana")
            .setLookedAtMs(rig.now.toEpochMilli())
            .build();
    return rig.reserve(caller, request);
  }

  private String newestKeyAt(String path) {
    return new ManifestKey(path, at(path).version(), at(path).job()).toString();
  }

  private long versionOf(String job) {
    return rig.core.state().job(job).seal().getVersion();
  }

  private Output at(String path) {
    return outputs.getOrDefault(path, Output.NONE);
  }
}
