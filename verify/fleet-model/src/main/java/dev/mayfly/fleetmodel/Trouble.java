package dev.mayfly.fleetmodel;

import dev.mayfly.fleetmodel.job.Work;
import dev.mayfly.fleetmodel.worker.ModelledWorker;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One thing that goes wrong besides the usual faults, and when, as in {@code hosts@end}. */
public record Trouble(Harm harm, Moment moment) {
  private static final long ELECTION_MS = 1000;
  private static final long OUTAGE_MS = 70_000;
  private static final int ONE_HOST_IN = 10;

  /** Until the other nodes and the clients have noticed that a store node is gone. */
  private static final int STORE_STALL_MS = 3000;

  /** Of 375 slots, two had a write that never ended once a store node was gone. */
  private static final int ONE_HUNG_IN = 150;

  /** What happens. */
  public enum Harm {
    /** The leader is killed. */
    LEADER,
    /** A tenth of the hosts fall silent. */
    HOSTS,
    /** A node of the store is lost. */
    STORE,
    /** One worker in five is silent for one to three seconds. */
    BLIPS,
    /** Every second worker is killed. */
    HALF,
    /** One worker is killed. */
    KILL,
    /** One worker is frozen. */
    FREEZE,
    /** One worker goes at a tenth of its speed. */
    CRAWL,
    /** One worker's task stands still, and its heartbeats go on. */
    STALL,
    /**
     * Of those that are saving and keep their whole range, the one with the most to read gets no
     * answer to two tries of its write.
     */
    HANG
  }

  /** When it happens, and so to whom. */
  public enum Moment {
    /** The scan has just begun. */
    START,
    /** Three tenths of the input have been read. */
    EARLY,
    /** Half of the input has been read. */
    HALF,
    /** Nearly all of it has. */
    END,
    /** Then, as a worker writes its scan's last segment. */
    WRITING,
    /** As the stage that writes the result begins. */
    RESULT
  }

  public static Trouble parse(String text) {
    String[] parts = text.toUpperCase(Locale.ROOT).split("@", -1);
    if (parts.length != 2) {
      throw new IllegalArgumentException("a trouble is HARM@MOMENT, such as hosts@end");
    }
    return new Trouble(Harm.valueOf(parts[0]), Moment.valueOf(parts[1]));
  }

  /** Strikes if its moment has come, and returns whether it has. */
  boolean strike(Run run, RandomGenerator random) {
    if (run.partScanned() < partScanned()) {
      return false;
    }
    List<ModelledWorker> exposed = run.platform.workers().stream().filter(this::isExposed).toList();
    if (exposed.isEmpty()) {
      return false;
    }
    Consumer<Consumer<ModelledWorker>> toOne =
        fault -> fault.accept(exposed.get(random.nextInt(exposed.size())));
    switch (harm) {
      case LEADER -> run.leader.replace(ELECTION_MS);
      case HOSTS -> run.platform.loseHosts(ONE_HOST_IN, OUTAGE_MS);
      case STORE -> run.store.loseNode(STORE_STALL_MS, run.scenario.slots() / ONE_HUNG_IN);
      case BLIPS ->
          exposed.stream()
              .filter(_ -> random.nextInt(5) == 0)
              .forEach(each -> each.cutOff(random.nextLong(1000, 3000), true));
      case HALF -> exposed.stream().filter(_ -> random.nextBoolean()).forEach(ModelledWorker::kill);
      case KILL -> toOne.accept(ModelledWorker::kill);
      case FREEZE -> toOne.accept(each -> each.freeze(OUTAGE_MS));
      case CRAWL -> toOne.accept(each -> each.slowTo(0.1));
      case HANG ->
          Collections.max(exposed, Comparator.comparingDouble(ModelledWorker::bytesLeft))
              .hangNextWrite(2);
      case STALL -> toOne.accept(each -> each.slowTo(0));
    }
    return true;
  }

  private double partScanned() {
    return switch (moment) {
      case START -> 0.01;
      case EARLY -> 0.3;
      case HALF -> 0.5;
      case END, WRITING, RESULT -> 0.97;
    };
  }

  private boolean isExposed(ModelledWorker worker) {
    return switch (moment) {
      case START, EARLY, HALF, END ->
          worker.runs(Work.Code.SCAN) && (harm != Harm.HANG || worker.isPackingWithNoCut());
      case WRITING -> worker.runs(Work.Code.SCAN) && worker.isWritingItsLast();
      case RESULT -> worker.runs(Work.Code.RESULT);
    };
  }

  @Override
  public String toString() {
    return (harm + "@" + moment).toLowerCase(Locale.ROOT);
  }
}
