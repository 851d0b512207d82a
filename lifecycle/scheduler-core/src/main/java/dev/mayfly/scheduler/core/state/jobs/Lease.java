package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.SavedLease;

/**
 * The right of one worker to commit for one task, or for a backup, to be next in line for it. Once
 * it has ended it never comes back.
 */
public final class Lease {
  private final Task task;
  private final long token;
  private final String worker;
  private final String host;
  private final int memoryMb;
  private final long grantedAtMs;

  /** When the attempt began or last committed. */
  public long savedAtMs;

  /** The task's position at the grant. */
  public long startPosition;

  /** Time in which its worker no longer ran. It is known only as the lease ends. */
  public long unbilledMs;

  /** Whether it only runs beside the holder. It then may not commit. */
  public boolean backup;

  public Lease(Task task, long token, String worker, String host, int memoryMb, long grantedAtMs) {
    this.task = task;
    this.token = token;
    this.worker = worker;
    this.host = host;
    this.memoryMb = memoryMb;
    this.grantedAtMs = grantedAtMs;
    this.savedAtMs = grantedAtMs;
    this.startPosition = task.position();
  }

  public Task task() {
    return task;
  }

  public boolean isBackup() {
    return backup;
  }

  public long token() {
    return token;
  }

  public String worker() {
    return worker;
  }

  public String host() {
    return host;
  }

  public int memoryMb() {
    return memoryMb;
  }

  public long grantedAtMs() {
    return grantedAtMs;
  }

  /** When the attempt began or last committed. */
  public long savedAtMs() {
    return savedAtMs;
  }

  public long startPosition() {
    return startPosition;
  }

  public LeaseRef ref() {
    return LeaseRef.newBuilder()
        .setJob(task.job().id())
        .setStage(task.stage().index())
        .setTask(task.index())
        .setToken(token)
        .build();
  }

  SavedLease save() {
    return SavedLease.newBuilder()
        .setToken(token())
        .setWorker(worker())
        .setHost(host())
        .setMemoryMb(memoryMb())
        .setGrantedAtMs(grantedAtMs())
        .setSavedAtMs(savedAtMs)
        .setStartPosition(startPosition)
        .build();
  }
}
