package dev.mayfly.worker.task;

import static dev.mayfly.worker.lease.Saved.Sequel.FINISHES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.worker.Scripted;
import dev.mayfly.worker.training.Grants;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredNotesTest {
  private static final byte[] NOTE = {1, 2, 3};

  private final MemoryStore store = new MemoryStore();

  private static List<ObjectRef> run(Sandbox sandbox, Grant.Builder grant) throws Exception {
    try (TaskAttempt attempt = new TaskAttempt(sandbox, grant.build(), "w", WriteTurns.AT_ONCE)) {
      attempt.restore();
      assertThat(attempt.step()).isFalse();
      return attempt.save(FINISHES).get().checkpoint().getSegmentsList();
    }
  }

  @ParameterizedTest(name = "job {0}, told to bundle: {1}")
  @CsvSource({"t_1, true, false", "t_1, false, true", "1, true, true"})
  void theNoteOfATablesFileReachesItsReaderWhereverItIsKept(
      String job, boolean told, boolean logged, @TempDir Path scratch) throws Exception {
    Grants grants = new Grants(store, job);
    Scripted writer =
        Scripted.once(
            task -> {
              assertThat(task.isInAVeryLargeJob()).isEqualTo(told);
              ObjectWriter file = task.createTableFile("parquet");
              file.write(new byte[3 << 20]);
              task.annotate(file.finish(1), NOTE);
            });
    Scripted reader =
        Scripted.once(
            task ->
                assertThat(task.input(0)).map(task::note).containsExactly(ByteBuffer.wrap(NOTE)));
    try (Sandbox sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, 100 << 20)) {
      sandbox.bundleSegmentsOf(told ? job : "another");
      List<ObjectRef> written = run(sandbox, grants.of(writer, 0, 1));
      assertThat(written).hasSize(logged ? 1 : 2);
      assertThat(written.getFirst().getNote().size()).isEqualTo(logged ? NOTE.length : 0);
      assertThat(written.getFirst().getBlockCrc32CCount()).isEqualTo(logged ? 3 : 0);

      SegmentList.Builder list = SegmentList.newBuilder();
      written.forEach(each -> list.addSegments(ListedSegment.newBuilder().setObject(each)));
      Blob input = Blob.newBuilder().setInline(list.build().toByteString()).build();
      run(sandbox, grants.of(reader, 0, 1).addInputs(input));
    }
  }
}
