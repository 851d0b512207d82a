package dev.mayfly.simulation.check;

import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that grants follow what the log has shown of each task's memory, and that the level rises.
 */
final class ClassChecks {
  /** A roll-back may drop a stage, and plan another in its place. */
  private record TaskName(String job, int epoch, int stage, int task) {}

  private final World world;
  private final Map<Long, Integer> memoryByToken = new HashMap<>();
  private final Map<Long, TaskName> taskByToken = new HashMap<>();
  private final Set<Long> backups = new HashSet<>();
  private final Map<TaskName, Integer> leastMemory = new HashMap<>();
  private int level;

  ClassChecks(World world) {
    this.world = world;
  }

  /** Takes a record that the log has accepted. */
  void accepted(LogRecord record, long token, State state) {
    if (record.hasGrant()) {
      GrantLease grant = record.getGrant();
      TaskName task =
          new TaskName(grant.getJob(), grant.getEpoch(), grant.getStage(), grant.getTask());
      Invariant.SAFE_RESUME.require(
          grant.getMemoryMb() >= leastMemory.getOrDefault(task, 0),
          () -> task + " was granted to a worker that is too small for it");
      memoryByToken.put(token, grant.getMemoryMb());
      taskByToken.put(token, task);
      if (grant.getBacksUp() != 0) {
        backups.add(token);
      }
    } else if (record.hasCommit()) {
      long holder = record.getCommit().getCommit().getLease().getToken();
      leastMemory.merge(taskByToken.get(holder), memoryByToken.getOrDefault(holder, 0), Math::max);
    } else if (record.getEndLease().getNeedsMemoryMb() > 0
        && !backups.contains(record.getEndLease().getLease().getToken())) {
      leastMemory.merge(
          taskByToken.get(record.getEndLease().getLease().getToken()),
          record.getEndLease().getNeedsMemoryMb(),
          Math::max);
      world.reach(Branch.TASK_MOVED_UP);
    } else if (record.hasRaiseLevel()) {
      level = Math.max(level, record.getRaiseLevel().getLevel());
      world.reach(Branch.LEVEL_RAISED);
    }
    Invariant.MEMBERS_AGREE.require(
        state.level() >= level, () -> "the level has fallen from " + level);
  }
}
