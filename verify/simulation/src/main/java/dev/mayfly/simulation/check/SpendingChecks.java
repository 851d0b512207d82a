package dev.mayfly.simulation.check;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Keeps its own copy of the caps, and adds up each analyst's bills from their jobs. */
final class SpendingChecks {
  private static final long DAY_MS = 86_400_000;

  private final World world;
  private final Map<String, Double> caps = new HashMap<>();
  private final Map<String, Double> lowestCaps = new HashMap<>();
  private final Map<String, Long> billedByJob = new HashMap<>();
  private final Map<String, Long> billedToday = new HashMap<>();

  /** Jobs that were submitted under a cap of zero, if no cap has changed since. */
  private final Set<String> barred = new HashSet<>();

  private long day;

  SpendingChecks(World world) {
    this.world = world;
  }

  void decided(LogRecord record, boolean done, State state) {
    if (record.getAtMs() / DAY_MS > day) {
      day = record.getAtMs() / DAY_MS;
      billedToday.clear();
    }
    if (done) {
      accepted(record);
    }
    for (Job job : state.jobs()) {
      long billed = job.tally(Tally.MEGABYTE_MILLIS);
      billedToday.merge(
          job.analyst(), Math.max(0, billed - billedByJob.getOrDefault(job.id(), 0L)), Long::sum);
      billedByJob.put(job.id(), billed);
    }
    billedToday.forEach(
        (analyst, billed) ->
            Invariant.CAPS_HOLD.require(
                state.spending().usedBy(analyst, record.getAtMs()).getMegabyteMillis() == billed
                    && state.spending().capOf(analyst).equals(capOf(analyst)),
                () -> "the state has the wrong cap or account for " + analyst));
  }

  private Optional<Double> capOf(String analyst) {
    return Optional.ofNullable(caps.getOrDefault(analyst, caps.get("")));
  }

  private void accepted(LogRecord record) {
    if (record.hasSetCap()) {
      SpendingCap cap = record.getSetCap();
      barred.clear();
      caps.remove(cap.getAnalyst());
      if (cap.hasDollars()) {
        caps.put(cap.getAnalyst(), cap.getDollars());
        lowestCaps.merge(cap.getAnalyst(), cap.getDollars(), Math::min);
      }
    } else if (record.hasSubmit()
        && capOf(record.getSubmit().getAnalyst()).equals(Optional.of(0.0))) {
      barred.add(record.getSubmit().getJob());
    }
    Invariant.CAPS_HOLD.require(
        !barred.contains(record.getGrant().getJob()),
        () -> "job " + record.getGrant().getJob() + " got a worker under a cap of zero");
  }

  /** No run can spend a dollar. The cap may have been raised while the record was on its way. */
  boolean justifies(Job failed, String reason) {
    double lowest =
        Math.min(lowestCaps.getOrDefault(failed.analyst(), 1.0), lowestCaps.getOrDefault("", 1.0));
    boolean justified = reason.contains("daily spending cap") && lowest < 1;
    world.reachIf(justified, Branch.JOB_FAILED_BY_A_CAP);
    return justified;
  }
}
