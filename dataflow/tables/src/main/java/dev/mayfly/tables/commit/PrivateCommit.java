package dev.mayfly.tables.commit;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a phase of a transaction that is not its last. It is no commit stage to the scheduler: the
 * heads that it makes are only its last segment, from which the next phase is planned.
 *
 * @param tables each has the metadata that it starts from, as if the table were new
 */
public record PrivateCommit(List<JointCommit.Written> tables) implements StatementsCommit {
  /**
   * In the summary of each private snapshot, and of no other, what its statement read and replaced.
   */
  public static final String USED = "mayfly.rows-used";

  /**
   * What a phase has made.
   *
   * @param rows the count that its statements report
   * @param heads one for each table, in order
   */
  public record Made(long rows, List<byte[]> heads) {
    /** Reads the stage's last segment. */
    public static Made read(byte[] segment) throws IOException {
      var in = new DataInputStream(new ByteArrayInputStream(segment));
      long rows = in.readLong();
      List<byte[]> heads = new ArrayList<>();
      while (in.available() > 0) {
        heads.add(in.readNBytes(in.readInt()));
      }
      return new Made(rows, heads);
    }
  }

  @Override
  public PrivateCommit with(List<Rewritten> byStatement) {
    return new PrivateCommit(tables.stream().map(table -> table.with(byStatement)).toList());
  }

  @Override
  public List<Supplier<TaskGraph.Stage>> stagesBeside() {
    return tables.stream().flatMap(table -> table.commit().stagesBeside().stream()).toList();
  }

  @Override
  public Result withLibrary(TaskContext context, List<Base> none) throws IOException {
    var base = new Base("", 0, null, true, List.of(), System.currentTimeMillis());
    List<Committer.PrivateHead> heads = new ArrayList<>();
    for (JointCommit.Written table : tables) {
      heads.add(new Committer(table.commit(), context, base).runPrivately(table));
    }
    ObjectWriter segment = context.createSegment("heads");
    var out = new DataOutputStream(segment);
    out.writeLong(heads.stream().mapToLong(Committer.PrivateHead::rows).sum());
    for (Committer.PrivateHead head : heads) {
      byte[] json = head.json().getBytes(StandardCharsets.UTF_8);
      out.writeInt(json.length);
      out.write(json);
    }
    var _ = segment.finish(0);
    return new NewHeads(List.of(), 0, List.of());
  }

  @Override
  public TaskGraph.Stage asStage(List<Integer> inputs) {
    return new TaskGraph.Stage(
        "end a phase", new Task(this), inputs, List.of(new TaskGraph.Task(0, 1)), 0);
  }

  private static final class Task implements ResumableTask {
    private static final long serialVersionUID = 1;

    private final PrivateCommit code;
    private transient @Nullable TaskContext context;

    Task(PrivateCommit code) {
      this.code = code;
    }

    @Override
    public void restore(TaskContext attempt) {
      context = attempt;
    }

    @Override
    public boolean step() throws Exception {
      var _ = code.commit(Objects.requireNonNull(context), List.of());
      return false;
    }

    @Override
    public long position() {
      return 0;
    }

    @Override
    public void snapshot(Snapshot snapshot) {}
  }
}
