package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.RowsTaken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs keyed tasks on a rig, one at a time, and keeps the days that each output would hold. */
final class Workflow {
  static final String DONE = "done";

  private record Output(long version, boolean removed, List<Integer> days) {
    static final Output NONE = new Output(0, false, List.of());
  }

  final Rig rig = new Rig(4);
  boolean retry = true;
  boolean nextJobFails;

  /** Whether a {@link #task} is sent as 0.3.0 did: with no listing, and with paths for versions. */
  boolean isEarlier;

  /** How often a tool has given the files other ETags. */
  int copies;

  @Nullable String alsoReads;
  RowsTaken ofTheOther = RowsTaken.UNKNOWN_ROWS;
  private final Map<String, Output> outputs = new HashMap<>();

  List<Integer> days(String path) {
    return at(path).days();
  }

  /**
   * Publishes the days of {@code from} and some more, and does not say what it takes from its
   * inputs. Returns {@link #DONE}, or why it failed.
   */
  String run(String key, @Nullable String from, String to, Integer... more) {
    Output source = from == null ? Output.NONE : at(from);
    List<Integer> days = new ArrayList<>(source.days());
    days.addAll(List.of(more));
    List<String> reads = Stream.of(from, alsoReads).filter(Objects::nonNull).toList();
    List<RowsTaken> taken = alsoReads == null ? null : List.of(RowsTaken.UNKNOWN_ROWS, ofTheOther);
    return run(
        request(key, "query", source.version() + " " + List.of(more), to, reads, taken), days);
  }

  /** Runs a query of its own that takes so much from each of some outputs. */
  String plan(String key, Map<String, RowsTaken> reads, String to, List<Integer> days) {
    List<String> paths = reads.keySet().stream().sorted().toList();
    String input = paths.stream().map(path -> at(path).version()).toList().toString();
    List<String> keys = paths.stream().map(this::newestKeyAt).toList();
    return run(request(key, key, input, to, keys, paths.stream().map(reads::get).toList()), days);
  }

  String plan(String key, Map<String, RowsTaken> reads, String to) {
    return plan(key, reads, to, List.of());
  }

  /** Runs a query of its own on some outputs, and on files that a client knows by this listing. */
  String task(String key, String files, List<String> reads, String to, List<Integer> days) {
    List<String> keys = reads.stream().map(this::newestKeyAt).toList();
    String etags = files + copies + keys;
    return run(
        new ReserveRequest(
            key,
            key,
            rig.now.toEpochMilli(),
            to,
            true,
            null,
            "try" + rig.nextNumber(),
            retry,
            etags,
            false,
            0,
            isEarlier ? reads : keys,
            null,
            null,
            isEarlier ? null : new InputListing(files + copies, sameAs(key, files), false, false)),
        days);
  }

  private @Nullable String sameAs(String key, String files) {
    String earlier = rig.core.key("ana", key).listing();
    return earlier != null && earlier.startsWith(files) ? earlier : null;
  }

  private ReserveRequest request(
      String key,
      String query,
      String input,
      String to,
      List<String> reads,
      @Nullable List<RowsTaken> taken) {
    return new ReserveRequest(
        key,
        query,
        rig.now.toEpochMilli(),
        to,
        true,
        reads.contains(to) || reads.contains(newestKeyAt(to))
            ? Long.valueOf(at(to).version())
            : null,
        "try" + rig.nextNumber(),
        retry,
        input,
        false,
        0,
        reads,
        null,
        taken);
  }

  private String run(ReserveRequest request, List<Integer> days) {
    Effect answer = reserve(request);
    if (answer instanceof Effect.Refuse refuse) {
      return refuse.refusal().message();
    }
    String job = idOf(answer);
    if (rig.status(job).state() == JobState.RESERVED) {
      rig.plan(ANA, job, stage(1));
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
      outputs.put(request.output(), new Output(versionOf(job), false, days));
    }
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    return DONE;
  }

  void remove(String path) {
    String key = "rm" + rig.nextNumber();
    String job =
        idOf(
            reserve(ReserveRequest.removal(key, rig.now.toEpochMilli(), path, at(path).version())));
    outputs.put(path, new Output(versionOf(job), true, List.of()));
  }

  /** Deletes every manifest of a path but the newest. */
  void prune(String path) {
    rig.manifests.removeIf(old -> old.path().equals(path) && old.version() < at(path).version());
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

  /** A snapshot of the records so far, replayed as those of 0.3.0. */
  byte[] logOfAnEarlierVersion() {
    LogEntry.Builder log = LogEntry.newBuilder().setFormatVersion(2);
    rig.applied.forEach(applied -> log.addRecords(applied.record()));
    var earlier = new SchedulerCore(rig.settings, "ours", new Random(1), _ -> {});
    earlier.apply(log.build(), rig.now);
    return earlier.snapshot();
  }

  /** Copies storage's disk. Running the result starts storage on that copy. */
  Runnable copyDisk() {
    List<String> objects = List.copyOf(rig.objects);
    List<String> markers = List.copyOf(rig.markers);
    List<Effect.WriteManifest> manifests = List.copyOf(rig.manifests);
    Map<String, Output> held = Map.copyOf(outputs);
    return () -> {
      rig.objects.clear();
      rig.objects.addAll(objects);
      rig.markers.clear();
      rig.markers.addAll(markers);
      rig.manifests.clear();
      rig.manifests.addAll(manifests);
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
                    key.path(), new Output(key.version(), key.isTombstone(), days(key.path()))));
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
    return rig.reserve(ANA, request);
  }

  private String newestKeyAt(String path) {
    return rig.manifests.reversed().stream()
        .filter(manifest -> manifest.path().equals(path))
        .map(manifest -> new ManifestKey(path, at(path).version(), manifest.job()).toString())
        .findFirst()
        .orElse(path);
  }

  private long versionOf(String job) {
    return rig.core.state().job(job).seal().getVersion();
  }

  private Output at(String path) {
    return outputs.getOrDefault(path, Output.NONE);
  }
}
