package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The commit stage of several statements.
 *
 * @param tables one for each base, in order
 * @param earlierRows the count of the statements of earlier phases
 */
public record JointCommit(List<Part> tables, long earlierRows) implements StatementsCommit {
  /** What they do to one table. */
  public sealed interface Part extends Serializable permits Written, NetCommit {}

  /**
   * The work of statements whose files are the stage's inputs.
   *
   * @param commit that of the first statement that writes the table
   * @param inputs those from that statement, and from the appends that follow it
   * @param alsoRead what the other statements read of it
   * @param rewritten what else the first has made
   */
  public record Written(
      Commit commit, List<Integer> inputs, List<Wanted> alsoRead, Rewritten rewritten)
      implements Part {
    public Written(Commit commit, List<Integer> inputs, List<Wanted> alsoRead) {
      this(commit, inputs, alsoRead, Rewritten.NOTHING);
    }

    Written with(List<Rewritten> byStatement) {
      return new Written(commit, inputs, alsoRead, byStatement.get(inputs.getFirst()));
    }
  }

  @Override
  public JointCommit with(List<Rewritten> byStatement) {
    return new JointCommit(
        tables.stream()
            .map(part -> part instanceof Written own ? own.with(byStatement) : part)
            .toList(),
        earlierRows);
  }

  /** A table's part, once its base has been read. */
  private interface Run {
    Result at(long timeMs) throws IOException;
  }

  @Override
  public List<Supplier<TaskGraph.Stage>> stagesBeside() {
    return tables.stream()
        .flatMap(
            part ->
                part instanceof Written written
                    ? written.commit().stagesBeside().stream()
                    : Stream.of())
        .toList();
  }

  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    Queue<Run> runs = new ArrayDeque<>();
    long timeMs = 0;
    for (Part part : tables) {
      Base base = bases.get(runs.size());
      switch (part) {
        case Written written -> {
          var committer = new Committer(written.commit(), context, base);
          timeMs = Math.max(timeMs, committer.earliestMs());
          runs.add(time -> committer.run(written, time));
        }
        case NetCommit net -> {
          var committer = new NetCommitter(net, context, base);
          timeMs = Math.max(timeMs, committer.earliestMs());
          runs.add(committer::run);
        }
      }
    }
    List<NewHead> heads = new ArrayList<>();
    long rows = earlierRows;
    Long files = null;
    // Only a job with one base is given offers.
    List<Integer> offersTaken = new ArrayList<>();
    while (!runs.isEmpty()) {
      Result result = runs.remove().at(timeMs);
      if (!(result instanceof NewHeads made)) {
        return result;
      }
      heads.addAll(made.tables());
      rows += made.rows();
      if (made.files() != null) {
        files = made.files() + Objects.requireNonNullElse(files, 0L);
      }
      offersTaken.addAll(made.offersTaken());
    }
    return new NewHeads(heads, rows, offersTaken, files);
  }
}
