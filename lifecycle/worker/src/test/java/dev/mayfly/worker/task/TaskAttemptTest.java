package dev.mayfly.worker.task;

import static dev.mayfly.worker.lease.Saved.Sequel.CONTINUES;
import static dev.mayfly.worker.lease.Saved.Sequel.FINISHES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Failure.Cause;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Slice;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.worker.Scripted;
import dev.mayfly.worker.lease.Saved;
import dev.mayfly.worker.training.Grants;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TaskAttemptTest {
  private static final int BLOCK = InputFile.BLOCK_BYTES;
  private static final String FOLDER = Layout.jobFolder("job");

  private final MemoryStore store = new MemoryStore();
  private final Grants grants = new Grants(store, "job");
  private Sandbox sandbox;

  @BeforeEach
  void open(@TempDir Path scratch) {
    sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, 100 << 20);
  }

  @AfterEach
  void close() {
    sandbox.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Limits.INLINE_STATE, Limits.INLINE_STATE + 1, 8 << 20, (24 << 20) + 7})
  void stateOfAnySizeComesBackAndIsWrittenOutExactly(int size) throws Exception {
    Grant.Builder grant = copiesItsState(size);
    Checkpoint head = checkpoint(grant);
    assertThat(head.getState().hasStored()).isEqualTo(size > Limits.INLINE_STATE);

    Checkpoint last = finish(grants.again(grant).setHead(head));
    assertThat(store.get(last.getSegments(0).getKey())).isEqualTo(noise(size));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "b.csv"})
  void anAttemptNamesItsInputOnlyIfItOpenedNoOther(String second) throws Exception {
    List<InputFile> files =
        List.of(
            new InputFile("a.csv", 10, store.put("a.csv", new byte[10])),
            new InputFile(second, 10, store.put(second, new byte[10])));
    Scripted reads =
        Scripted.once(
            task -> {
              for (InputFile file : files) {
                task.read(file, 0, 10).close();
              }
            });
    Grant grant = grants.of(reads, 0, 1).build();
    try (TaskAttempt attempt = new TaskAttempt(sandbox, grant, "worker", WriteTurns.AT_ONCE)) {
      attempt.restore();
      attempt.step();
      assertThat(attempt.onlyInput()).isEqualTo(second.equals("a.csv") ? second : null);
    }
  }

  @Test
  void aCheckpointCarriesOnlyCutsInTheUnreadRangeAndStopsATaskThatCannotNarrow() throws Exception {
    Grant grant = grants.of(new Scripted(_ -> true, _ -> {}), 10, 100).build();
    try (TaskAttempt attempt = new TaskAttempt(sandbox, grant, "worker", WriteTurns.AT_ONCE)) {
      attempt.restore();
      Saved late = attempt.save(Saved.Sequel.CONTINUES, List.of(5L, 10L, 100L)).get();
      assertThat(late.checkpoint().getCutsList()).isEmpty();
      assertThat(late.sequel()).isEqualTo(Saved.Sequel.CONTINUES);

      Saved cut = attempt.save(Saved.Sequel.CONTINUES, List.of(10L, 40L, 70L)).get();
      assertThat(cut.checkpoint().getCutsList()).containsExactly(40L, 70L);
      assertThat(cut.sequel()).isEqualTo(Saved.Sequel.STOPS);
    }
  }

  @Test
  void missingOrCorruptStateIsALostObject() throws Exception {
    Grant.Builder grant = copiesItsState(100_000);
    grant.setHead(checkpoint(grant));
    String key = FOLDER + grant.getHead().getState().getStored().getName();
    store.put(key, new byte[100_000]);
    assertLost(failure(grants.again(grant)), key);
    store.delete(List.of(key));
    assertLost(failure(grants.again(grant)), key);
  }

  @Test
  void aCorruptPayloadIsALostObjectAndIsNotCached() throws Exception {
    Grant.Builder grant = grants.of(Scripted.once(_ -> {}), 0, 1);
    grant.setPayload(grants.stored(noise(50_000)));
    String key = FOLDER + grant.getPayload().getStored().getName();
    store.put(key, new byte[50_000]);
    assertLost(failure(grant), key);
    assertLost(failure(grants.again(grant)), key);
  }

  @Test
  void aPayloadWithNoCrcIsCheckedByItsHash() throws Exception {
    Slice slice = grants.stored(noise(50_000)).getStored().toBuilder().clearCrc32C().build();
    Grant.Builder grant = grants.of(Scripted.once(_ -> {}), 0, 1);
    grant.setPayload(Blob.newBuilder().setStored(slice));
    store.put(FOLDER + slice.getName(), new byte[50_000]);
    assertLost(failure(grant), FOLDER + slice.getName());

    store.put(FOLDER + slice.getName(), noise(50_000));
    assertThat(finish(grants.again(grant)).getPosition()).isOne();
  }

  @Test
  void aWarmSandboxKeepsAPayloadThatNoTaskCanSpoil() throws Exception {
    Scripted scribbles =
        Scripted.once(
            task -> {
              assertThat(task.payload()).isEqualTo(noise(50_000));
              task.payload()[0]++;
            });
    Grant.Builder grant = grants.of(scribbles, 0, 1).setPayload(grants.stored(noise(50_000)));
    finish(grant);
    store.delete(List.of(FOLDER + grant.getPayload().getStored().getName()));
    assertThat(finish(grants.again(grant)).getPosition()).isOne();
  }

  @Test
  void aWrongHashDoesNotFindAnotherPayloadInTheCache() throws Exception {
    Blob first = grants.stored(noise(50_000));
    finish(grants.of(Scripted.once(_ -> {}), 0, 1).setPayload(first));

    Slice.Builder second = grants.stored(new byte[50_000]).getStored().toBuilder();
    second.setSha256(first.getStored().getSha256());
    Scripted checks = Scripted.once(task -> assertThat(task.payload()).containsOnly(0));
    Grant.Builder grant = grants.of(checks, 0, 1).setPayload(Blob.newBuilder().setStored(second));
    assertThat(finish(grant).getPosition()).isOne();
  }

  @Test
  void aTaskThatChokesOnACorruptSegmentIsNotBlamed() throws Exception {
    store.put("segment", new byte[1000]);
    Scripted chokes =
        Scripted.once(
            task -> {
              task.read(new StoredObject("segment", 1000, 42, 0), 0, 1000).readNBytes(4);
              throw new IllegalStateException("unknown magic number");
            });
    assertLost(failure(grants.of(chokes, 0, 1)), "segment");
  }

  @Test
  void aChangedInputIsBadInputHoweverItIsWrapped() throws Exception {
    store.put("logs/a.csv", new byte[10]);
    Scripted reads =
        Scripted.once(
            task -> {
              try {
                task.read(new InputFile("logs/a.csv", 10, "\"older\""), 0, 10).readAllBytes();
              } catch (RuntimeException e) {
                throw new UncheckedIOException(new IOException(e));
              }
            });
    Failure failure = failure(grants.of(reads, 0, 1));
    assertThat(failure.getCause()).isEqualTo(Cause.BAD_INPUT);
    assertThat(failure.getMessage()).contains("logs/a.csv has changed");
    assertThat(failure.getInputGone()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {BLOCK, BLOCK + 1, 8 * BLOCK, 8 * BLOCK + 1, 17 * BLOCK - 1})
  void onlyOutputOfSeveralBlocksListsTheirChecksums(int size) throws Exception {
    Grant.Builder grant = grants.of(writesNoise(size), 0, 1);
    List<Integer> expected = new ArrayList<>();
    byte[] bytes = noise(size);
    for (int start = 0; size > BLOCK && start < size; start += BLOCK) {
      CRC32C crc = new CRC32C();
      crc.update(bytes, start, Math.min(BLOCK, size - start));
      expected.add((int) crc.getValue());
    }
    assertThat(finish(grant).getSegments(0).getBlockCrc32CList()).isEqualTo(expected);
    Checkpoint intermediate = finish(grants.again(grant).setIntermediate(true));
    assertThat(intermediate.getSegments(0).getBlockCrc32CList()).isEmpty();
  }

  private static Scripted writesNoise(int size) {
    return Scripted.once(
        task -> {
          ObjectWriter out = task.createSegment("bin");
          out.write(noise(size));
          out.finish(0);
        });
  }

  @Test
  void aSegmentLeftOpenFailsTheTaskInsteadOfLosingRows() throws Exception {
    Failure failure = failure(grants.of(Scripted.once(t -> t.createSegment("csv").write(1)), 0, 1));
    assertThat(failure.getMessage()).contains("left a segment open");
  }

  @Test
  void aFailedUploadFailsTheCheckpoint() throws Exception {
    Scripted writes = Scripted.once(task -> task.createSegment("csv").finish(0));
    Grant.Builder grant = grants.of(writes, 0, 1);
    // The store refuses a key this long.
    grant.setLease(grant.getLease().toBuilder().setJob("job".repeat(1000)));

    assertThat(failure(grant).getCause()).isEqualTo(Cause.STORAGE);
  }

  @Test
  void aTasksOwnMistakesWithStorageAreNotBlamedOnStorage() throws Exception {
    InputFile file = new InputFile("a.csv", 10, store.put("a.csv", new byte[10]));
    Scripted readsLate =
        Scripted.once(
            task -> {
              InputStream in = task.read(file, 0, 10);
              in.close();
              in.readAllBytes();
            });
    Scripted readsNoKey = Scripted.once(task -> task.read(new InputFile("", 10, "etag"), 0, 10));
    Scripted longName = Scripted.once(task -> task.createSegment("csv".repeat(1000)).finish(0));

    Failure late = failure(grants.of(readsLate, 0, 1));
    assertThat(late.getCause()).isEqualTo(Cause.JOB_CODE);
    assertThat(late.getMessage()).contains("a.csv after it had closed");
    assertThat(failure(grants.of(readsNoKey, 0, 1)).getCause()).isEqualTo(Cause.JOB_CODE);
    assertThat(failure(grants.of(longName, 0, 1)).getCause()).isEqualTo(Cause.BAD_INPUT);
  }

  @Test
  void aDiskThatCannotTakeTheJarIsTheHostsFaultAndAMissingJarIsNot(@TempDir Path folder)
      throws Exception {
    Grant.Builder grant = grants.of(Scripted.once(_ -> {}), 0, 1).setJar(grants.stored(noise(100)));
    sandbox.close();
    sandbox = new Sandbox(store, getClass().getClassLoader(), folder.resolve("gone"), 100 << 20);
    assertThat(failure(grant).getCause()).isEqualTo(Cause.HOST);

    String key = FOLDER + grant.getJar().getStored().getName();
    store.delete(List.of(key));
    assertLost(failure(grants.again(grant)), key);
  }

  @Test
  void theHandOffHearsWhatAnOpenSegmentHolds() throws Exception {
    List<Long> heard = new ArrayList<>();
    WriteTurns listens =
        new WriteTurns() {
          @Override
          public CompletableFuture<Void> ask(long bytes) {
            return AT_ONCE.ask(bytes);
          }

          @Override
          public void ended(long bytes) {}

          @Override
          public void buffered(long bytes) {
            heard.add(bytes);
          }
        };
    Scripted writes =
        Scripted.once(
            context -> {
              ObjectWriter out = context.createSegment("bin");
              out.write(new byte[1000]);
              out.write(new byte[(3 << 20) - 1000]);
              out.finish(1);
            });

    try (TaskAttempt attempt =
        new TaskAttempt(sandbox, grants.of(writes, 0, 1).build(), "w", listens)) {
      finish(attempt);
    }

    assertThat(heard).containsExactly(3L << 20, 0L);
  }

  @Test
  void aCheckpointMayKeepAHundredThousandObjects() throws Exception {
    assertKeeps(100_000);
  }

  @Test
  void aCheckpointMayKeepHalfAMillionObjects() throws Exception {
    Scripted keeps =
        new Scripted(
            task -> {
              if (task.savedState().isPresent()) {
                assertThat(task.keptState().equals(objects(500_000))).as("all, in order").isTrue();
              }
              return task.savedState().isEmpty();
            },
            snapshot -> objects(500_000).forEach(snapshot::keep));
    Grant.Builder grant = grants.of(keeps, 0, 1).setMayKeepFolders(true);

    Checkpoint head = checkpoint(grant);

    assertThat(head.getKeptFoldersList()).containsExactly(FOLDER + "0-w/", FOLDER + "1-w/");
    assertThat(head.getSerializedSize()).isLessThan(1000);
    assertThat(finish(grants.again(grant).setHead(head)).getKeptList()).isEmpty();
  }

  @Test
  void beforeTheLevelIsRaisedItMayNot() {
    assertThatThrownBy(() -> assertKeeps(500_000))
        .hasMessageContaining("may take 24 MiB, and this one names 0 segments of one step, 500000");
  }

  private static List<StoredObject> objects(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new StoredObject(FOLDER + i % 2 + "-w/" + "x".repeat(46) + i, 1 << 20, i, 0))
        .toList();
  }

  private void assertKeeps(int objects) throws Exception {
    Scripted keeps = new Scripted(_ -> true, snapshot -> objects(objects).forEach(snapshot::keep));

    assertThat(checkpoint(grants.of(keeps, 0, 1)).getKeptCount()).isEqualTo(objects);
  }

  @ParameterizedTest
  @CsvSource({"256, 0", "1000, 1"})
  void aPlanIsStoredOnlyIfItIsTooLargeForTheLog(int tasks, int objects) throws Exception {
    Checkpoint result = finish(grants.of(new PlansTasks(tasks), 0, 1));

    assertThat(result.getPlan(0).getTasksCount()).isEqualTo(tasks);
    assertThat(result.getKeptCount()).isEqualTo(objects);
  }

  private record PlansTasks(int tasks) implements PlanningTask {
    @Override
    public List<TaskGraph.Stage> stages() {
      List<TaskGraph.Task> all =
          Collections.nCopies(tasks, new TaskGraph.Task(0, 1, 0, noise(2000)));
      return List.of(new TaskGraph.Stage("planned", this, List.of(), all, 0));
    }

    @Override
    public void restore(TaskContext context) {}

    @Override
    public boolean step() {
      return false;
    }

    @Override
    public long position() {
      return 1;
    }

    @Override
    public void snapshot(Snapshot snapshot) {}
  }

  private Grant.Builder copiesItsState(int size) throws IOException {
    Scripted task =
        new Scripted(
            context -> {
              if (context.savedState().isEmpty()) {
                return true;
              }
              ObjectWriter out = context.createSegment("bin");
              out.finish(context.savedState().get().transferTo(out));
              return false;
            },
            snapshot -> {
              byte[] bytes = noise(size);
              for (int i = 0; i < size / 2; i++) {
                snapshot.state().write(bytes[i]);
              }
              snapshot.state().write(bytes, size / 2, size - size / 2);
            });
    return grants.of(task, 0, 1);
  }

  private static byte[] noise(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  private static void assertLost(Failure failure, String key) {
    assertThat(failure.getCause()).isEqualTo(Cause.LOST_OBJECT);
    assertThat(failure.getLostKey()).isEqualTo(key);
  }

  private Checkpoint checkpoint(Grant.Builder grant) throws Exception {
    try (TaskAttempt attempt = new TaskAttempt(sandbox, grant.build(), "w", WriteTurns.AT_ONCE)) {
      attempt.restore();
      assertThat(attempt.step()).isTrue();
      return attempt.save(CONTINUES).get().checkpoint();
    }
  }

  private Checkpoint finish(Grant.Builder grant) throws Exception {
    try (TaskAttempt attempt = new TaskAttempt(sandbox, grant.build(), "w", WriteTurns.AT_ONCE)) {
      return finish(attempt);
    }
  }

  private static Checkpoint finish(TaskAttempt attempt) throws Exception {
    attempt.restore();
    assertThat(attempt.step()).isFalse();
    return attempt.save(FINISHES).get().checkpoint();
  }

  private Failure failure(Grant.Builder grant) {
    try (TaskAttempt attempt = new TaskAttempt(sandbox, grant.build(), "w", WriteTurns.AT_ONCE)) {
      return attempt.explain(catchThrowable(() -> finish(attempt)));
    }
  }
}
