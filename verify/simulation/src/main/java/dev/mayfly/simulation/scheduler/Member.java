package dev.mayfly.simulation.scheduler;

import dev.mayfly.simulation.log.Disk;
import dev.mayfly.simulation.log.Group;

/** A scheduler's machine: its disk, its clock, and the process that runs there now. */
public final class Member {
  final int id;
  private final Surroundings around;
  private final Upgrade upgrade;
  private final Group group;
  private Disk disk = new Disk();
  private Disk backup = new Disk();
  private Scheduler process;
  private long clockErrorMs;

  /** It has lost data, and has not got it back yet. */
  private boolean forgetful;

  Member(Surroundings around, Upgrade upgrade, Group group, int id) {
    this.around = around;
    this.group = group;
    this.id = id;
    this.upgrade = upgrade;
    process = launch();
    if (!upgrade.isOver()) {
      around.world().after(upgrade.endsAtMs, this::leaveTheOldRelease);
    }
  }

  private void leaveTheOldRelease() {
    if (!process.release.equals(Upgrade.NEW)) {
      around.oracle().attempts().memberKilled();
      crash(around.world().between(100, 1000));
    }
  }

  private Scheduler launch() {
    return new Scheduler(around, upgrade, group, id, disk, () -> clockErrorMs);
  }

  Scheduler process() {
    return process;
  }

  public boolean leads() {
    return process.leads();
  }

  public void setClockError(long errorMs) {
    clockErrorMs = errorMs;
  }

  public void pause(long durationMs) {
    note("pauses for " + durationMs + " ms");
    process.node.pause(durationMs);
  }

  public void isolate(long durationMs, boolean stillHears) {
    note("is isolated for " + durationMs + " ms");
    group.isolate(id, durationMs, stillHears);
  }

  /** Kills the process, and starts another after a while. */
  public void crash(long downMs) {
    if (process.node.isAlive()) {
      note("crashes for " + downMs + " ms");
      process.crash();
      around.world().after(downMs, () -> process = launch());
    }
  }

  public void backUp() {
    if (!isForgetful()) {
      backup = disk.copy();
    }
  }

  /** Crashes, and comes back with an empty disk or its last backup. */
  public void crashAndForget(long downMs, boolean everything) {
    crash(downMs);
    note(everything ? "loses its disk" : "goes back to its backup");
    disk = everything ? new Disk() : backup.copy();
    forgetful = true;
  }

  /** Three members survive the loss of one disk at a time. */
  public boolean isForgetful() {
    forgetful &= !isUpToDate();
    return forgetful;
  }

  boolean isUpToDate() {
    return process.node.isAlive()
        && process.replica.isCaughtUp()
        && process.replica.applied() >= around.oracle().committed();
  }

  private void note(String what) {
    around.world().note(() -> "member " + id + " " + what);
  }
}
