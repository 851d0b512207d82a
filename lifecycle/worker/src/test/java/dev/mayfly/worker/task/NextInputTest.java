package dev.mayfly.worker.task;

import static dev.mayfly.worker.lease.Saved.Sequel.FINISHES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.InputOpener;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.NextTask;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.worker.Scripted;
import dev.mayfly.worker.lease.Saved;
import dev.mayfly.worker.training.Grants;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class NextInputTest {
  private static final String TEXT = "0123456789";

  /** Tasks are copied, so they can reach the test only through a static field. */
  private static final BlockingQueue<Early> OPENED = new LinkedBlockingQueue<>();

  private final MemoryStore store = new MemoryStore();
  private final Grants grants = new Grants(store, "job");
  private Sandbox sandbox;
  private InputFile file;

  /** The task's range of the file, which was read before the task was granted. */
  private static final class Early extends ByteArrayInputStream {
    final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    final TaskContext context;

    Early(TaskContext context, InputFile file) throws IOException {
      super(range(context, file).readAllBytes());
      this.context = context;
      OPENED.add(this);
    }

    @Override
    public void close() {
      closed.complete(true);
    }
  }

  private static InputStream range(TaskContext task, InputFile file) throws IOException {
    return task.read(file, task.start(), task.end() - task.start());
  }

  @BeforeEach
  void open(@TempDir Path scratch) throws IOException {
    OPENED.clear();
    sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, 100 << 20);
    file = new InputFile("in", TEXT.length(), store.put("in", TEXT.getBytes(UTF_8)));
  }

  @AfterEach
  void close() {
    sandbox.close();
  }

  /** Copies its range, and says where it got it. */
  private static Scripted copies(InputFile file, String takenName, boolean openerWrites) {
    return Scripted.once(
        task -> {
          InputStream early = task.openedAhead(takenName, InputStream.class).orElse(null);
          ObjectWriter out = task.createSegment("txt");
          out.write((early == null ? "late " : "early ").getBytes(UTF_8));
          (early == null ? range(task, file) : early).transferTo(out);
          out.finish(1);
          InputOpener writes = next -> next.createSegment("txt");
          task.openAhead("range", openerWrites ? writes : next -> new Early(next, file));
        });
  }

  /** Runs {@code [0, 3)} with a hint of {@code [3, 7)}, and returns the grant of that. */
  private Grant.Builder hinted(Scripted task) throws Exception {
    Blob payload = grants.stored(new byte[1]);
    Grant.Builder first = grants.of(task, 0, 3);
    try (TaskAttempt attempt = new TaskAttempt(sandbox, first.build(), "w", WriteTurns.AT_ONCE)) {
      attempt.restore();
      assertThat(attempt.canOpenAhead()).isFalse();
      attempt.step();
      assertThat(attempt.canOpenAhead()).isTrue();
      attempt.openAhead(
          NextTask.newBuilder().setPayload(payload).setOrigin(1).setStart(3).setEnd(7).build());
    }
    return grants.again(first).setPayload(payload).setOrigin(1).setStart(3).setEnd(7);
  }

  private Saved run(Grant.Builder grant) throws Exception {
    try (TaskAttempt attempt = new TaskAttempt(sandbox, grant.build(), "w", WriteTurns.AT_ONCE)) {
      attempt.restore();
      attempt.step();
      return attempt.save(FINISHES).get();
    }
  }

  private String output(Saved saved) throws IOException {
    return new String(store.get(saved.checkpoint().getSegments(0).getKey()), UTF_8);
  }

  @Test
  void theHintedTaskTakesItsInputOverAndPaysForEachReadOnce() throws Exception {
    Saved saved = run(hinted(copies(file, "range", false)));
    assertThat(output(saved)).isEqualTo("early 3456");
    assertThat(saved.usage().getStorageReads()).as("the payload and the range").isEqualTo(2);
  }

  @Test
  void anyOtherGrantGetsNoneOfItAndEndsTheEarlyReads() throws Exception {
    Scripted task = copies(file, "range", false);
    ByteString code = grants.of(copies(file, "range", true), 0, 1).getCode().getInline();
    List<UnaryOperator<Grant.Builder>> changes =
        List.of(
            grant -> grant.setStart(4),
            grant -> grant.setEnd(6),
            grant -> grant.setOrigin(2),
            Grant.Builder::clearPayload,
            grant -> grant.setCode(Blob.newBuilder().setInline(code)),
            grant -> grant.addInputs(Blob.getDefaultInstance()),
            grant -> grant.setHead(Checkpoint.newBuilder().setPosition(3)),
            grant -> grant.setLease(grant.getLease().toBuilder().setStage(1)),
            grant -> grant.setLease(grant.getLease().toBuilder().setJob("other")));
    for (UnaryOperator<Grant.Builder> change : changes) {
      Grant.Builder grant = change.apply(hinted(task));
      Early early = OPENED.take();
      Saved saved = run(grant);
      assertThat(output(saved))
          .isEqualTo("late " + TEXT.substring((int) grant.getStart(), (int) grant.getEnd()));
      assertThat(saved.usage().getStorageReads()).as("wasted reads are billed").isGreaterThan(1);
      assertThat(early.closed.get()).isTrue();
      assertThatThrownBy(() -> range(early.context, file)).hasMessageContaining("has ended");
    }
  }

  @Test
  void anInputThatIsNotAskedForByItsNameIsClosed() throws Exception {
    assertThat(output(run(hinted(copies(file, "another", false))))).isEqualTo("late 3456");
    assertThat(OPENED.take().closed.get()).isTrue();
  }

  @Test
  void anInputIsClosedWhenNoTaskFollows() throws Exception {
    hinted(copies(file, "range", false));
    Early early = OPENED.take();
    sandbox.forgetNextInput();
    assertThat(early.closed.get()).isTrue();
  }

  @Test
  void anOpenerCannotWriteAndItsFailureIsNotTheTasks() throws Exception {
    assertThat(output(run(hinted(copies(file, "range", true))))).isEqualTo("late 3456");
  }
}
