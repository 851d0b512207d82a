package dev.mayfly.alternatives.stragglers;

import java.util.random.RandomGenerator;

/** A store whose transfers share its bandwidth. */
final class ModelledStore {
  private static final long SAFE_WRITE_MS = 5000;
  private static final int ROUND_MS = 100;

  /** One direction. Each round gives all transfers the same most, by those of the round before. */
  private final class Lane {
    private long round;
    private double each = Double.POSITIVE_INFINITY;
    private double taken;
    private int transfers;

    long take(long offered) {
      if (agenda.nowMs() / ROUND_MS != round) {
        round = agenda.nowMs() / ROUND_MS;
        each = 1.3 * bytesPerRound / Math.max(1, transfers);
        taken = 0;
        transfers = 0;
      }
      if (agenda.nowMs() < stalledUntilMs) {
        return 0;
      }
      double given = Math.min(Math.min((double) offered, each), bytesPerRound - taken);
      transfers++;
      taken += given;
      return (long) given;
    }
  }

  private final Agenda agenda;
  private final double bytesPerRound;
  private final boolean failing;
  private final Lane writes = new Lane();
  private final Lane reads;
  long bytesWritten;
  long bytesRead;
  long requests;
  private long stalledUntilMs;
  private int toHang;

  ModelledStore(Agenda agenda, Trouble trouble, int slots) {
    this.agenda = agenda;
    failing = trouble == Trouble.FAILING_STORE;
    bytesPerRound = trouble.storeBytesPerSecond() * slots * ROUND_MS / 1000;
    reads = trouble == Trouble.FLEETS_SHARED_STORE ? writes : new Lane();
  }

  /** Returns how many it takes of the bytes that one writer offers in a round. */
  long write(long offered) {
    long taken = writes.take(offered);
    bytesWritten += taken;
    return taken;
  }

  long read(long wanted) {
    long given = reads.take(wanted);
    bytesRead += given;
    return given;
  }

  /** Stands still for a while, and never answers the next few writes. */
  void loseNode(long stallMs, int hungWrites) {
    stalledUntilMs = agenda.nowMs() + stallMs;
    toHang = hungWrites;
  }

  boolean hangs() {
    return toHang-- > 0;
  }

  boolean loses(long writeMs, RandomGenerator random) {
    return failing && writeMs > SAFE_WRITE_MS && random.nextInt(5) == 0;
  }
}
