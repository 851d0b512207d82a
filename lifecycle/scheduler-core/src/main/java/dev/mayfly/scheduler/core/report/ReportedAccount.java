package dev.mayfly.scheduler.core.report;

import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.Part;
import java.util.EnumMap;
import java.util.Map;

/**
 * A worker's last word on its attempt, in 150 bytes. A job's own code could have written it, so
 * each figure is cut to a size at which no sum overflows.
 */
final class ReportedAccount {
  private static final long LARGEST = 1L << 42;

  /** A worker reports all but the last. */
  private static final Part[] PARTS = Part.values();

  private static final int TIMES = PARTS.length - 1;

  private final long[] figures;

  ReportedAccount(dev.mayfly.proto.Account told) {
    figures =
        new long[] {
          told.getComputingMicros(),
          told.getCompilingMicros(),
          told.getCollectingMicros(),
          told.getStartingMicros(),
          told.getRestoringMicros(),
          told.getReadingMicros(),
          told.getTurnMicros(),
          told.getWritingMicros(),
          told.getLogMicros(),
          told.getStarvedMicros(),
          told.getBlockedMicros(),
          told.getOtherCoresMicros(),
          told.getBytesIn(),
          told.getFileBytes(),
          told.getBytesOut(),
          told.getRowsIn(),
          told.getRowsOut()
        };
    for (int index = 0; index < figures.length; index++) {
      figures[index] = bounded(figures[index]);
    }
  }

  static long bounded(long figure) {
    return Math.clamp(figure, 0, LARGEST);
  }

  Account account() {
    Map<Part, Long> micros = new EnumMap<>(Part.class);
    for (int part = 0; part < TIMES; part++) {
      micros.put(PARTS[part], figures[part]);
    }
    return new Account(
        micros,
        figures[TIMES],
        figures[TIMES + 1],
        figures[TIMES + 2],
        figures[TIMES + 3],
        figures[TIMES + 4],
        figures[TIMES + 5]);
  }
}
