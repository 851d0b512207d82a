package dev.mayfly.operators.planner.steps;

import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Sent;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the branches of one union into the tasks of one stage, so that their rows go straight on to
 * the next step. Only a branch that can't share a stage with the others stores its rows.
 */
public final class Unions {
  /** With the readers of what is stored, a planning task can still plan the stage. */
  private static final int MOST_TASKS = 20_000;

  /** Every task's worker loads the code of all branches. */
  private static final int MOST_BRANCHES = 1000;

  private record Branch(Flow flow, long bytes) {}

  private final Exchanges exchanges;
  private final Sizes sizes;
  private final List<Branch> open = new ArrayList<>();
  private final List<Sent> stored = new ArrayList<>();
  private long storedBytes;
  private long tasks;
  private int pipes;

  public Unions(Exchanges exchanges, Sizes sizes) {
    this.exchanges = exchanges;
    this.sizes = sizes;
  }

  /** Takes a branch, whose rows have about this size. */
  public void add(Flow flow, long bytes) {
    Branch branch = new Branch(flow, bytes);
    if (flow.isForked()
        || flow.keepsParts()
        || tasks + flow.mostTasks() > MOST_TASKS
        || pipes + flow.branches().size() > MOST_BRANCHES) {
      store(branch);
    } else {
      open.add(branch);
      tasks += flow.mostTasks();
      pipes += flow.branches().size();
    }
  }

  private void store(Branch branch) {
    stored.add(exchanges.sendAnywhere(branch.flow(), branch.bytes()));
    storedBytes += branch.bytes();
  }

  /** A stage can be split only if all its tasks can, and a large scan needs that to end evenly. */
  public Flow flow() {
    boolean splits =
        open.stream()
            .anyMatch(branch -> branch.flow().canBeSplit() && !Sizes.isTrivial(branch.bytes()));
    List<Flow> flows = new ArrayList<>();
    for (Branch branch : open) {
      if (splits && !branch.flow().canBeSplit()) {
        store(branch);
      } else {
        flows.add(branch.flow());
      }
    }
    if (!stored.isEmpty()) {
      flows.add(exchanges.share(stored, sizes.sharers(storedBytes)).named("read"));
    }
    return Flow.together(flows).partitionBy(List.of()).named("union");
  }
}
