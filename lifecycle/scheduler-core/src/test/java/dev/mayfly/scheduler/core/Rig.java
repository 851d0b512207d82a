package dev.mayfly.scheduler.core;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.MarkerBody;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.Writing;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.core.leader.ending.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One core with a log that commits at once, storage that a test can break, and scripted workers.
 */
final class Rig {
  static final Event.Caller ANA = new Event.Caller("ana", false);
  static final Event.Caller BO = new Event.Caller("bo", false);

  Set<String> objects = new LinkedHashSet<>();
  Map<String, ByteString> written = new HashMap<>();
  Set<String> markers = new TreeSet<>();
  List<Effect.WriteManifest> manifests = new ArrayList<>();
  final List<Long> invocations = new ArrayList<>();
  final Map<Long, String> functionOf = new HashMap<>();
  final List<Long> watched = new ArrayList<>();
  final List<String> uploads = new ArrayList<>();
  final List<Errand> errands = new ArrayList<>();
  final List<Effect.Applied> applied = new ArrayList<>();
  final List<ScriptedWorker> workers = new ArrayList<>();
  PublishedVersion published = PublishedVersion.getDefaultInstance();
  final List<String> storedAgain = new ArrayList<>();
  long storedAgainAtMs = 9000;
  boolean storageIsSilent;
  private final List<Effect.Chore> unanswered = new ArrayList<>();
  Predicate<Effect.StorageWork> storageFails = _ -> false;
  Event.ChoreResult failure = new Event.Failed("503 SlowDown");
  boolean logStalled;

  /** Whether seals lose the fields that level 6 added, so that the log is as level 5 left it. */
  boolean sealsAsAtLevelFive;

  int clientLevel;
  SchedulerCore core;
  Instant now = Instant.parse("2027-01-05T00:00:00Z");

  Settings settings;
  private final Random random = new Random(1);
  private final Deque<Effect> effects = new ArrayDeque<>();
  private final List<LogRecord> proposed = new ArrayList<>();
  private final Map<Long, Effect> answers = new HashMap<>();
  private long numbers;
  private String cluster = "ours";

  Rig(int slots) {
    this(slots, Settings.DEFAULTS.stuckAfter());
  }

  Rig(int slots, Duration stuckAfter) {
    this(slots, stuckAfter, Settings.DEFAULTS.maxHeldBytes());
  }

  Rig(int slots, Duration stuckAfter, long maxHeldBytes) {
    this(slots, stuckAfter, maxHeldBytes, Settings.DEFAULTS.functions(), ClusterSpeeds.DEFAULTS);
  }

  Rig(int slots, List<String> functions) {
    this(
        slots,
        Settings.DEFAULTS.stuckAfter(),
        Settings.DEFAULTS.maxHeldBytes(),
        functions,
        ClusterSpeeds.DEFAULTS);
  }

  Rig(int slots, ClusterSpeeds speeds) {
    this(
        slots,
        Settings.DEFAULTS.stuckAfter(),
        Settings.DEFAULTS.maxHeldBytes(),
        Settings.DEFAULTS.functions(),
        speeds);
  }

  private Rig(
      int slots,
      Duration stuckAfter,
      long maxHeldBytes,
      List<String> functions,
      ClusterSpeeds speeds) {
    Settings base = Settings.DEFAULTS;
    settings =
        new Settings(
            slots,
            functions,
            base.heartbeat(),
            base.lease(),
            base.workerLifetime(),
            base.idleTimeout(),
            base.dialTimeout(),
            stuckAfter,
            base.headStart(),
            base.reservation(),
            base.history(),
            3,
            6,
            4,
            10_000,
            maxHeldBytes,
            speeds);
    core = new SchedulerCore(settings, cluster, random, effects::add);
    core.lead(now);
    settle();
  }

  /**
   * Begins again as a cluster of the last release that has yet to raise its level. Call it first.
   */
  void beginBeforeTheRaise() {
    int level = Release.CURRENT.oldestLevel();
    beginAs(new Release("last", level, level));
    handOverTo(Release.CURRENT);
  }

  /** Begins again as a new cluster of another release. Call it first. */
  void beginAs(Release release) {
    markers.clear();
    core = new SchedulerCore(settings, "ours", random, effects::add);
    handOverTo(release);
  }

  /** A new cluster with an empty log, which is given this one's bucket. */
  Rig rival(String name) {
    Rig rival = new Rig(settings.slots());
    rival.objects = objects;
    rival.written = written;
    rival.markers = markers;
    rival.manifests = manifests;
    rival.now = now;
    rival.cluster = name;
    rival.random.setSeed(name.hashCode());
    rival.loseLog();
    return rival;
  }

  /** Returns what puts the bucket back as it is now. */
  Runnable backUpBucket() {
    List<String> oldObjects = List.copyOf(objects);
    Map<String, ByteString> oldBytes = Map.copyOf(written);
    List<String> oldMarkers = List.copyOf(markers);
    List<Effect.WriteManifest> oldManifests = List.copyOf(manifests);
    return () -> {
      objects.clear();
      objects.addAll(oldObjects);
      written.clear();
      written.putAll(oldBytes);
      markers.clear();
      markers.addAll(oldMarkers);
      manifests.clear();
      manifests.addAll(oldManifests);
    };
  }

  /** Storage loses the objects whose keys begin so. */
  void lose(String prefix) {
    assertThat(objects.removeIf(key -> key.startsWith(prefix))).as(prefix).isTrue();
    written.keySet().removeIf(key -> key.startsWith(prefix));
  }

  /** A marker that is not yet tidied away may hold the commit too, and goes with its copy. */
  void loseWithSpare(String copy) {
    lose(copy);
    markers.removeIf(key -> inRound(written.get(key)).anyMatch(held -> held.startsWith(copy)));
    objects.removeIf(key -> key.startsWith(CatalogObjects.spareOf(copy)));
    written.keySet().removeIf(key -> key.startsWith(CatalogObjects.spareOf(copy)));
  }

  /** The commits that a marker holds, by the keys of their copies. */
  static Stream<String> inRound(ByteString marker) {
    return Stream.ofNullable(marker)
        .flatMap(bytes -> CatalogObjects.decode(bytes, MarkerBody.parser()).stream())
        .flatMap(body -> body.getCommitsList().stream())
        .map(commit -> CatalogObjects.copyKey(commit.getSummary().getId()));
  }

  static boolean writesRound(Effect.StorageWork work) {
    return work instanceof Effect.Put put
        && put.key().startsWith(MarkerKey.PREFIX)
        && inRound(put.bytes()).findAny().isPresent();
  }

  static boolean writesCopy(Effect.StorageWork work) {
    return work instanceof Effect.Put put && put.key().startsWith(CatalogObjects.COPIES);
  }

  void loseLog() {
    restartFrom(new SchedulerCore(settings, cluster, random, _ -> {}).snapshot());
  }

  /** A member of another release takes over. */
  void handOverTo(Release release) {
    byte[] state = core.snapshot();
    core = new SchedulerCore(settings, Action.ALL, release, cluster, random, effects::add);
    core.restore(state);
    workers.forEach(worker -> worker.connection = 0);
    invocations.clear();
    core.lead(now);
    settle();
  }

  static StageSpec.Builder stage(int tasks, Integer... inputs) {
    StageSpec.Builder stage = StageSpec.newBuilder().setName("stage").addAllInputs(List.of(inputs));
    for (int i = 0; i < tasks; i++) {
      stage.addTasks(TaskSpec.newBuilder().setEnd(100));
    }
    return stage;
  }

  long nextNumber() {
    return ++numbers;
  }

  Effect request(Function<Long, Event> event) {
    long request = nextNumber();
    handle(event.apply(request));
    return answers.get(request);
  }

  Effect reserve(Event.Caller caller, ReserveRequest body) {
    return request(
        number ->
            new Event.Reserve(
                number, caller, body, published, 0, marksOf(caller, body.key()), clientLevel));
  }

  private KeyMarks marksOf(Event.Caller caller, String key) {
    var shelf =
        new KeyMarks.Shelf() {
          @Override
          public List<String> keys(String prefix) {
            return objects.stream().filter(name -> name.startsWith(prefix)).sorted().toList();
          }

          @Override
          public ByteString read(String name) {
            return written.getOrDefault(name, ByteString.EMPTY);
          }
        };
    try {
      return KeyMarks.find(
          caller.analyst(), key, core.state().spentKeys().unmarked(caller.analyst(), key), shelf);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Effect reserve(Event.Caller caller, String output) {
    return reserve(
        caller,
        ReserveRequest.of("key" + nextNumber(), "hash", now.toEpochMilli(), output).build());
  }

  Effect plan(Event.Caller caller, String job, StageSpec.Builder... stages) {
    return plan(caller, job, JobSpec.newBuilder(), stages);
  }

  Effect plan(Event.Caller caller, String job, JobSpec.Builder spec, StageSpec.Builder... stages) {
    spec.setName("job").setLevel(clientLevel);
    Arrays.stream(stages).forEach(spec::addStages);
    return request(number -> new Event.Submit(number, caller, job, spec.build()));
  }

  String submit(Event.Caller caller, StageSpec.Builder... stages) {
    return idOf(plan(caller, idOf(reserve(caller, "out" + nextNumber())), stages));
  }

  static String idOf(Effect answer) {
    assertThat(answer).isInstanceOf(Effect.Answer.class);
    return ((Effect.Answer) answer).status().id();
  }

  static Refusal refusalOf(Effect answer) {
    assertThat(answer).isInstanceOf(Effect.Refuse.class);
    return ((Effect.Refuse) answer).refusal();
  }

  JobStatus status(String job) {
    return core.job(job).orElseThrow();
  }

  List<String> objectsButReceipts() {
    return objects.stream()
        .filter(key -> !key.startsWith(ReceiptKey.PREFIX) && !key.startsWith(CatalogObjects.COPIES))
        .filter(key -> !key.startsWith(CatalogObjects.SPARES))
        .toList();
  }

  /** Leaves the bucket as 0.3.0 would have, which wrote none. */
  void dropReceipts() {
    objects.retainAll(objectsButReceipts());
  }

  Outcome lastCommitOutcome() {
    return applied.stream().filter(each -> each.record().hasCommit()).toList().getLast().outcome();
  }

  ScriptedWorker dial() {
    return dial("host");
  }

  ScriptedWorker dial(String host) {
    ScriptedWorker worker =
        new ScriptedWorker(
            this, host, invocations.isEmpty() ? nextNumber() : invocations.removeFirst());
    workers.add(worker);
    worker.dial(false);
    return worker;
  }

  /** Dials in workers that each cover so many positions in a second. */
  List<ScriptedWorker> dial(int count, int positionsPerBeat) {
    List<ScriptedWorker> dialled = Stream.generate(this::dial).limit(count).toList();
    dialled.forEach(worker -> worker.positionsPerBeat = positionsPerBeat);
    return dialled;
  }

  /** How each attempt of a job has ended, in the order of their grants. */
  List<String> endings(String job) {
    return core.attempts(job).orElseThrow().stream()
        .map(each -> String.valueOf(each.ending()))
        .toList();
  }

  /** Lets a short pause after a failure pass, and returns the worker that has the task then. */
  ScriptedWorker nextAttempt(String host) {
    passSeconds(1);
    return workers.stream().filter(each -> each.working).findFirst().orElseGet(() -> dial(host));
  }

  /** Another member takes over from a snapshot. What was only proposed is lost. */
  void failOver() {
    restartFrom(core.snapshot());
  }

  void restartFrom(byte[] snapshot) {
    proposed.clear();
    invocations.clear();
    workers.forEach(worker -> worker.connection = 0);
    core = new SchedulerCore(settings, cluster, random, effects::add);
    core.restore(snapshot);
    assertThat(core.snapshot()).isEqualTo(snapshot);
    core.lead(now);
    settle();
  }

  /** Ticks, while connected workers send a heartbeat each second. */
  void pass(Duration duration) {
    for (long ms = 0; ms < duration.toMillis(); ms += 100) {
      now = now.plusMillis(100);
      if (now.toEpochMilli() % 1000 == 0) {
        List.copyOf(workers).forEach(ScriptedWorker::beat);
      }
      handle(new Event.Tick());
    }
  }

  /** Shows the leader a full store: one quick turn to write, and then many at 1 MB/s. */
  void fillStore() {
    workers.getFirst().wrote(50_000_000, 1);
    for (int turn = 0; turn < 10; turn++) {
      workers.subList(0, 5).forEach(each -> each.writing(Writing.State.WRITES, 0));
      workers.getFirst().wrote(10_000_000, 10);
    }
    workers.forEach(each -> each.writing(Writing.State.DONE, 0));
  }

  void passSeconds(int seconds) {
    pass(Duration.ofSeconds(seconds));
  }

  /** Logs a record as if the leader had proposed it. */
  void apply(LogRecord.Builder record) {
    proposed.add(record.setAtMs(now.toEpochMilli()).build());
    settle();
  }

  void handle(Event event) {
    core.handle(event, now);
    settle();
  }

  private void settle() {
    while (!effects.isEmpty() || (!proposed.isEmpty() && !logStalled)) {
      if (!effects.isEmpty()) {
        perform(effects.remove());
        continue;
      }
      LogEntry entry =
          LogEntry.newBuilder()
              .setFormatVersion(core.state().level())
              .addAllRecords(proposed)
              .build();
      proposed.clear();
      LastRelease.assertCouldRead(entry);
      core.apply(entry, now);
    }
  }

  private LogRecord asLogged(LogRecord record) {
    if (!sealsAsAtLevelFive || !record.getCatalog().hasSeal()) {
      return record;
    }
    var seal =
        record.getCatalog().getSeal().toBuilder()
            .clearKeepsOrigins()
            .clearPassedOn()
            .clearLapsed()
            .clearTraced()
            .clearReservePercent()
            .clearClearsDroppedRoles();
    return record.toBuilder().setCatalog(record.getCatalog().toBuilder().setSeal(seal)).build();
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Propose(LogRecord record) -> proposed.add(asLogged(record));
      case Effect.Send send ->
          on(send.connection()).forEach(worker -> worker.receive(send.message()));
      case Effect.Close close -> on(close.connection()).forEach(worker -> worker.connection = 0);
      case Effect.Invoke(long invocation, String function, boolean isWatched) -> {
        functionOf.put(invocation, function);
        invocations.add(invocation);
        if (isWatched) {
          watched.add(invocation);
        }
      }
      case Effect.Answer answer -> answers.put(answer.request(), answer);
      case Effect.PutAnswer answer -> answers.put(answer.request(), answer);
      case Effect.KeyAnswer answer -> answers.put(answer.request(), answer);
      case Effect.Errands answer -> errands.addAll(answer.errands());
      case Effect.Vouched vouched -> answers.put(vouched.request(), vouched);
      case Effect.Refuse refuse -> answers.put(refuse.request(), refuse);
      case Effect.Applied record -> applied.add(record);
      case Effect.Chore chore when storageIsSilent -> unanswered.add(chore);
      case Effect.Chore chore ->
          core.handle(new Event.ChoreEnded(chore.chore(), work(chore.work())), now);
      case Effect.JobEnded _, Effect.Measured _ -> {}
    }
  }

  /** Storage answers what it has been asked while it was silent. */
  void answerLate() {
    List<Effect.Chore> asked = List.copyOf(unanswered);
    unanswered.clear();
    asked.forEach(
        chore -> core.handle(new Event.ChoreEnded(chore.chore(), work(chore.work())), now));
  }

  private Stream<ScriptedWorker> on(long connection) {
    return workers.stream().filter(worker -> worker.connection == connection);
  }

  BiFunction<Integer, Effect.StorageWork, Event.ChoreResult> inScratch = (_, _) -> failure;

  private Event.ChoreResult work(Effect.StorageWork work) {
    if (storageFails.test(work)) {
      return failure;
    }
    switch (work) {
      case Effect.CheckOutput check -> {
        return new Event.Checked(
            check.files().stream()
                .map(ObjectRef::getKey)
                .filter(key -> !objects.contains(key))
                .toList(),
            published);
      }
      case Effect.FindFiles(List<ObjectRef> files) -> {
        return new Event.Checked(
            files.stream().map(ObjectRef::getKey).filter(key -> !objects.contains(key)).toList(),
            PublishedVersion.getDefaultInstance());
      }
      case Effect.ListKeys(String prefix) -> {
        return new Event.Listed(
            objects.stream().filter(key -> key.startsWith(prefix)).sorted().toList());
      }
      case Effect.ListPage(String prefix, String after) -> {
        return new Event.Listed(
            objects.stream()
                .filter(key -> key.startsWith(prefix) && key.compareTo(after) > 0)
                .sorted()
                .limit(Effect.ListPage.KEYS)
                .toList());
      }
      case Effect.ListOutputs _ -> {
        return new Event.Listed(
            manifests.stream().map(manifest -> keyOf(manifest).path()).distinct().toList());
      }
      case Effect.FindKey(String key) -> {
        return new Event.Listed(
            objects.contains(key)
                    || manifests.stream().anyMatch(manifest -> key.contains(manifest.job()))
                ? List.of(key)
                : List.of());
      }
      case Effect.SurveyOutput survey -> {
        return new Event.Surveyed(
            Stream.concat(
                    manifests.stream().map(Rig::keyOf),
                    objects.stream().flatMap(key -> ManifestKey.parse(key).stream()))
                .filter(key -> key.path().equals(survey.path()))
                .sorted(Comparator.comparingLong(ManifestKey::version).reversed())
                .toList(),
            List.of());
      }
      case Effect.Reissue(ManifestKey key, long version) ->
          objects.add(new ManifestKey(key.path(), version, key.job()).toString());
      case Effect.Get get -> {
        return new Event.Got(written.getOrDefault(get.key(), ByteString.EMPTY));
      }
      case Effect.ListMarkers _ -> {
        return new Event.Dated(
            markers.stream()
                .collect(
                    toMap(key -> key, key -> storedAgain.contains(key) ? storedAgainAtMs : 1000L)));
      }
      case Effect.BesideWitness(String witness, Effect.StorageWork change) -> {
        return holderOf(witness).contains(witness) ? work(change) : new Event.OtherDisk();
      }
      case Effect.FindManifest find -> {
        return manifests.stream()
            .filter(manifest -> manifest.job().equals(find.job()))
            .map(
                manifest ->
                    new Event.Found(
                        manifest.version(),
                        manifest.files().stream().map(ObjectRef::getKey).collect(toSet())))
            .findAny()
            .orElse(new Event.Found(0, Set.of()));
      }
      case Effect.Put put -> {
        holderOf(put.key()).add(put.key());
        written.put(put.key(), put.bytes());
      }
      case Effect.InScratch(int bucket, Effect.StorageWork inside) -> {
        return inScratch.apply(bucket, inside);
      }
      case Effect.WriteManifest manifest -> manifests.add(manifest);
      case Effect.Delete(List<String> keys) -> keys.forEach(key -> holderOf(key).remove(key));
      case Effect.AbortUploads(var prefix, var dead) ->
          uploads.removeIf(key -> key.startsWith(prefix) && dead.test(key));
    }
    return new Event.Done();
  }

  static ManifestKey keyOf(Effect.WriteManifest manifest) {
    return new ManifestKey(manifest.path(), manifest.version(), manifest.job());
  }

  private Set<String> holderOf(String key) {
    return key.startsWith(MarkerKey.PREFIX) ? markers : objects;
  }
}
