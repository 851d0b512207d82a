package dev.mayfly.fleetmodel.job;

import dev.mayfly.proto.Checkpoint;
import java.util.function.UnaryOperator;

/** What one task takes: the bytes of its positions, their computing, and what it then writes. */
public interface Work {
  /** The code that it runs, which a process must load and compile once. */
  enum Code {
    SCAN(0.35),
    MERGE(0.1),
    RESULT(0.25),
    PLANNER(0.2),
    COMMIT(1.2);

    /** On one core. */
    public final double secondsAtFirst;

    Code(double secondsAtFirst) {
      this.secondsAtFirst = secondsAtFirst;
    }
  }

  /**
   * What it reads, which is spread evenly over its positions.
   *
   * @param nanosPerByte of one core, once the code is compiled
   */
  record Intake(double bytesPerPosition, double bytesPerRequest, double nanosPerByte) {
    static final Intake NONE = new Intake(1, 1, 0);
  }

  /**
   * What a checkpoint takes besides the segments that it has added.
   *
   * @param passesOn whether those hold all the rows so far, which are otherwise in the state
   * @param requestsInTurn small writes that follow one another
   */
  record Flush(double seconds, long stateBytes, boolean passesOn, int requestsInTurn) {}

  Code code();

  Intake intake();

  /** If it passes on all that it reads, the size of the segments that leave while it goes on. */
  default long segmentBytes() {
    return 0;
  }

  /** The position that the task gives when it has read so far. */
  default long shown(long position) {
    return position;
  }

  /**
   * Adds to a checkpoint what the positions {@code [from, to)} yield.
   *
   * @param newKey makes the key of a new object with an extension
   */
  Flush flush(
      long from, long to, boolean last, Checkpoint.Builder into, UnaryOperator<String> newKey);
}
