package dev.mayfly.worker.lambda;

/** The end of a worker's process, which nothing that job code started may delay or outlive. */
public final class Exit {
  private Exit() {}

  /** Kills the programs that this process started, and halts without running shutdown hooks. */
  public static void now(int status) {
    try {
      JobPrograms.kill();
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }
}
