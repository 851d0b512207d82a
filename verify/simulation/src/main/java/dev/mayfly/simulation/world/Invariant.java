package dev.mayfly.simulation.world;

import java.util.function.Supplier;

/** What must hold. The first five are Mayfly's promises. */
public enum Invariant {
  EXACT_OUTPUT,
  ALL_OR_NOTHING,
  FENCING,
  DURABLE_JOBS,
  SAFE_RESUME,
  /** Publishing at one path changes no table at another, but for an owner's own folder. */
  TABLES_STAY_THEIR_OWNERS,
  /** No put changes a key after a later put has, or while a job holds its place. */
  PUTS_TAKE_TURNS,
  /** The tables are what a single machine makes of the sealed transactions, one after the other. */
  WRITES_ARE_SERIALIZABLE,
  A_KEY_COMMITS_ONCE,
  /** Nothing is sealed without its right, and no loss undoes a revocation that the log has. */
  RIGHTS_HOLD,
  /** A resumed job inherits a task only if it has the same code and input, and then it does. */
  REUSE_IS_EXACT,
  OWN_CODE_RUNS_ALONE,
  A_JOB_STAYS_ON_ITS_RELEASE,
  MEMBERS_AGREE,
  NOTHING_NEEDED_IS_DELETED,
  KEYS_ARE_WRITTEN_ONCE,
  /** No crash, partition or late write looks like a log or a bucket that went back in time. */
  NO_FALSE_ALARM,
  LOSS_IS_NOTICED,
  JOBS_FINISH,
  HEALTHY_LEASES_LAST,
  CAPS_HOLD,
  ONLY_OUTPUT_REMAINS,
  IDLE_CLUSTER_IS_SILENT,
  /** Production code threw, or the simulator did. */
  NOTHING_THROWS;

  /** Ends the run unless the condition holds. */
  public void require(boolean holds, Supplier<String> problem) {
    if (!holds) {
      throw new Violation(this, problem.get());
    }
  }
}
