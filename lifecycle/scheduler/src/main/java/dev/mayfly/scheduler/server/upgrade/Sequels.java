package dev.mayfly.scheduler.server.upgrade;

import dev.mayfly.proto.LogRecord;
import java.util.HashSet;
import java.util.Set;

/** What the records of 0.4.0 show of the outcomes of those before them. */
final class Sequels {
  /** Nobody learns the id in a reservation that was refused, or was answered with another job. */
  private final Set<String> reserved = new HashSet<>();

  /** A leader tries to publish only what it has seen sealed. */
  private final Set<String> sealed = new HashSet<>();

  /** And it sweeps only what it has seen end. */
  private final Set<String> ended = new HashSet<>();

  void note(LogRecord record) {
    switch (record.getChangeCase()) {
      case SUBMIT -> reserved.add(record.getSubmit().getJob());
      case CANCEL -> reserved.add(record.getCancel().getJob());
      case RELEASE -> reserved.add(record.getRelease().getJob());
      case EXPIRE -> reserved.add(record.getExpire().getJob());
      case BILL -> reserved.add(record.getBill().getJob());
      case SEAL -> reserved.add(record.getSeal().getJob());
      case PUBLISH -> sealed.add(record.getPublish().getJob());
      case FAIL ->
          (record.getFail().getUnpublishable() ? sealed : reserved).add(record.getFail().getJob());
      case SWEPT -> {
        reserved.add(record.getSwept().getJob());
        ended.add(record.getSwept().getJob());
      }
      default -> {}
    }
  }

  boolean showReserved(String job) {
    return reserved.contains(job);
  }

  boolean showSealed(String job) {
    return sealed.contains(job);
  }

  boolean showEnded(String job) {
    return ended.contains(job);
  }
}
