package dev.mayfly.scheduler.server.chores;

import com.google.protobuf.ByteString;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.storage.s3.ScratchBuckets;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the core's work in storage. Clean-up has threads of its own, so that a large sweep never
 * stands between a job and its manifest.
 */
public final class ChoreRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ChoreRunner.class);
  private static final int QUEUE = 8192;

  private final ObjectStore store;
  private final OutputCheck outputCheck;
  private final StoredOutputs outputs;
  private final ExecutorService awaited = pool("chore-", 256);
  private final ExecutorService cleanUp = pool("clean-up-", 32);

  public ChoreRunner(ObjectStore store, StoredOutputs outputs) {
    this.outputs = outputs;
    this.store = store;
    outputCheck = new OutputCheck(new ScratchBuckets(store));
  }

  private static ExecutorService pool(String name, int threads) {
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(QUEUE),
            Thread.ofPlatform().name(name, 1).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Starts a chore, and reports its end exactly once. */
  public void start(Effect.Chore chore, Consumer<Event> report) {
    ExecutorService pool =
        switch (chore.work()) {
          case Effect.Put _,
              Effect.CheckOutput _,
              Effect.FindFiles _,
              Effect.WriteManifest _,
              Effect.FindManifest _,
              Effect.FindKey _,
              Effect.Get _,
              Effect.ListOutputs _,
              Effect.SurveyOutput _,
              Effect.Reissue _,
              Effect.BesideWitness _,
              Effect.ListMarkers _ ->
              awaited;
          case Effect.ListKeys _,
              Effect.ListPage _,
              Effect.Delete _,
              Effect.AbortUploads _,
              Effect.InScratch _ ->
              cleanUp;
        };
    Consumer<Event.ChoreResult> end =
        result -> report.accept(new Event.ChoreEnded(chore.chore(), result));
    try {
      pool.execute(() -> end.accept(attempt(chore.work())));
    } catch (RejectedExecutionException e) {
      end.accept(new Event.Failed("too much work is waiting for storage"));
    }
  }

  private Event.ChoreResult attempt(Effect.StorageWork work) {
    try {
      return run(work);
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} failed: {}", work.getClass().getSimpleName(), e.toString());
      return new Event.Failed(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
  }

  private Event.ChoreResult run(Effect.StorageWork work) throws IOException {
    return switch (work) {
      case Effect.CheckOutput check -> check(check);
      case Effect.FindFiles(var files) ->
          new Event.Checked(outputCheck.missing(files), PublishedVersion.getDefaultInstance());
      case Effect.FindManifest(var path, var job) -> outputs.publishedBy(job, path);
      case Effect.ListOutputs _ -> new Event.Listed(new OutputSurvey(store).paths());
      case Effect.SurveyOutput(var path, var jobs, var known) -> {
        OutputSurvey survey = new OutputSurvey(store);
        yield known ? survey.survey(path, jobs) : survey.surveyIfAllowed(path);
      }
      case Effect.BesideWitness(var witness, var witnessed) ->
          new WitnessedWork(store, witness, this::run).run(witnessed);
      case Effect.Reissue _ -> throw new IllegalArgumentException("a reissue needs a witness");
      case Effect.FindKey(var key) ->
          new Event.Listed(store.head(key).map(ObjectInfo::key).stream().toList());
      case Effect.Get(var key, var mostBytes) -> new Event.Got(small(store, key, mostBytes));
      case Effect.ListMarkers(var expected) -> new Event.Dated(markers(store, expected));
      case Effect.ListKeys(var prefix) ->
          new Event.Listed(store.list(prefix).stream().map(ObjectInfo::key).toList());
      case Effect.ListPage _, Effect.Delete _, Effect.AbortUploads _ -> sweep(store, work);
      case Effect.InScratch(var number, var inside) -> sweepScratch(number, inside);
      case Effect.Put(var key, var bytes) ->
          store.putCleanly(key, bytes.toByteArray()) ? new Event.Done() : new Event.DoneOnRetry();
      case Effect.WriteManifest sealed -> outputs.write(manifestOf(sealed));
    };
  }

  private Event.ChoreResult sweepScratch(int number, Effect.StorageWork work) throws IOException {
    try {
      return sweep(store.scratch(number), work);
    } catch (IOException e) {
      if (!ScratchBuckets.isGoneOrShut(e)) {
        throw e;
      }
      // To wait for it would keep every job's other buckets unswept, perhaps for ever.
      LOG.warn("scratch bucket {} is not swept: {}", number, e.getMessage());
      if (!S3Store.lacksBucket(e)) {
        return new Event.Shut();
      }
      return work instanceof Effect.ListPage ? new Event.Listed(List.of()) : new Event.Done();
    }
  }

  private static Event.ChoreResult sweep(ObjectStore bucket, Effect.StorageWork work)
      throws IOException {
    switch (work) {
      case Effect.ListPage(var prefix, var after) -> {
        return new Event.Listed(KeyPages.list(bucket, prefix, after, Effect.ListPage.KEYS));
      }
      case Effect.Delete(var keys) -> bucket.discard(keys);
      case Effect.AbortUploads(var prefix, var dead) -> bucket.abortUploads(prefix, dead);
      default -> throw new IllegalArgumentException(work + " is no part of a sweep");
    }
    return new Event.Done();
  }

  static ByteString small(ObjectStore store, String key, int mostBytes) throws IOException {
    try {
      return store.head(key).filter(object -> object.size() <= mostBytes).isPresent()
          ? ByteString.copyFrom(store.get(key))
          : ByteString.EMPTY;
    } catch (NoSuchObjectException | DamagedObjectException e) {
      LOG.warn("{} is lost: {}", key, e.toString());
      return ByteString.EMPTY;
    }
  }

  /** The files and the path take several requests each, and a finished job waits for both. */
  private Event.Checked check(Effect.CheckOutput check) throws IOException {
    if (check.path().isEmpty()) {
      return new Event.Checked(
          outputCheck.lost(check.files()), PublishedVersion.getDefaultInstance());
    }
    Future<PublishedVersion> look =
        Lookups.start(
            () ->
                outputs.lookToWrite(
                    check.path(), check.analyst(), check.removes(), !check.removes()));
    return new Event.Checked(outputCheck.lost(check.files()), Lookups.await(look));
  }

  /** A store that is healing can leave an object out of a listing, so a miss is asked by name. */
  static Map<String, Long> markers(ObjectStore store, @Nullable MarkerKey expected)
      throws IOException {
    Map<String, Long> times = new HashMap<>();
    Consumer<ObjectInfo> note = marker -> times.put(marker.key(), marker.storedAtMs());
    try {
      store.list(MarkerKey.PREFIX).forEach(note);
    } catch (IOException e) {
      // A store that comes back with an empty disk has no bucket at all.
      if (expected != null && S3Store.lacksBucket(e)) {
        return Map.of();
      }
      throw e;
    }
    if (expected != null && !times.containsKey(expected.toString())) {
      store.head(expected.toString()).ifPresent(note);
      if (times.containsKey(expected.toString())) {
        // Or the first listing was of another disk, whose markers must not seem to lie beside it.
        times.keySet().retainAll(Set.of(expected.toString()));
        // Or a copy of it has just arrived, which only a listing's time would show.
        store.list(MarkerKey.PREFIX).forEach(note);
      }
    }
    return times;
  }

  /** The manifest that a seal has fixed. */
  public static Manifest manifestOf(Effect.WriteManifest sealed) {
    return new Manifest(
        sealed.format(),
        sealed.path(),
        sealed.version(),
        sealed.job(),
        sealed.owner(),
        sealed.sealedAtMs(),
        sealed.output().getFormat(),
        sealed.output().getColumnsList().stream()
            .map(column -> new Manifest.Column(column.getName(), column.getType()))
            .toList(),
        sealed.files().stream().map(ChoreRunner::dataFile).toList(),
        sealed.badRecords().count(),
        sealed.badRecords().examples().stream().flatMap(ChoreRunner::badRecords).toList(),
        sealed.badRecords().lists().stream().map(ChoreRunner::dataFile).toList());
  }

  private static Manifest.DataFile dataFile(ObjectRef file) {
    return new Manifest.DataFile(
        file.getKey(),
        file.getSize(),
        file.getRows(),
        Integer.toUnsignedLong(file.getCrc32C()),
        file.getBlockCrc32CList().stream().map(Integer::toUnsignedLong).toList());
  }

  private static Stream<Manifest.BadRecord> badRecords(BadFile file) {
    return file.getRecordsList().stream()
        .map(
            record ->
                new Manifest.BadRecord(
                    file.getFile(), record.getLine(), record.getOffset(), record.getProblem()));
  }

  @Override
  public void close() {
    awaited.shutdownNow();
    cleanUp.shutdownNow();
  }
}
