package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The commit stage of several statements.
 *
 * @param tables one for each base, in order
 */
public record JointCommit(List<Part> tables) implements LibraryCommit {
  /**
   * What they do to one table.
   *
   * @param commit that of the first statement that writes it
   * @param inputs the stage's inputs from that statement, and from the appends that follow it
   * @param alsoRead what the other statements read of it
   */
  public record Part(Commit commit, List<Integer> inputs, List<Wanted> alsoRead)
      implements Serializable {}

  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    List<NewHead> heads = new ArrayList<>();
    long rows = 0;
    // Only a job with one base is given offers.
    List<Integer> offersTaken = new ArrayList<>();
    Queue<Committer> committers = new ArrayDeque<>();
    tables.forEach(
        part ->
            committers.add(new Committer(part.commit(), context, bases.get(committers.size()))));
    long timeMs = committers.stream().mapToLong(Committer::earliestMs).max().orElseThrow();
    for (Part part : tables) {
      Result result = committers.remove().run(part.inputs(), part.alsoRead(), timeMs);
      if (!(result instanceof NewHeads made)) {
        return result;
      }
      heads.addAll(made.tables());
      rows += made.rows();
      offersTaken.addAll(made.offersTaken());
    }
    return new NewHeads(heads, rows, offersTaken);
  }
}
