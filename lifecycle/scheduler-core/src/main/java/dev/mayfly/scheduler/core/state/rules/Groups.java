package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.Offer;
import dev.mayfly.proto.Rider;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Says which jobs may share a commit. While an append waits for its turn, its commit stage makes an
 * offer. The append whose turn it is puts the offered files in its own head, and their jobs, its
 * riders, are sealed and served with it.
 */
public final class Groups {
  private Groups() {}

  /**
   * Whether a job only adds rows to one table that it does not read, and so meets no change of
   * rows.
   */
  public static boolean appends(Job job) {
    return !job.spec.hasPhases() && appends(job.transaction());
  }

  static boolean appends(TransactionSpec transaction) {
    if (transaction.getWritesCount() != 1) {
      return false;
    }
    WriteSpec write = transaction.getWrites(0);
    return write.getAction() == WriteSpec.Action.COMMIT
        && !write.hasOutside()
        && !write.hasRolledBackTo()
        && write.getPrivilegesList().equals(List.of(Right.INSERT))
        && transaction.getReadsList().stream()
            .noneMatch(read -> read.getId().equals(write.getId()));
  }

  /** Whether a job's offer may be sealed with another job, if nothing is in that one's way. */
  public static boolean mayRide(Job rider, Job carrier) {
    if (!rider.readyToSeal() || !appends(rider) || !appends(carrier)) {
      return false;
    }
    WriteSpec its = rider.transaction().getWrites(0);
    WriteSpec other = carrier.transaction().getWrites(0);
    Offer offer = rider.staged().getOffer();
    return !offer.getContent().isEmpty()
        && its.getId().equals(other.getId())
        && its.getName().equals(other.getName())
        && (rider.holdsKey || rider.transaction().getKey().isEmpty())
        && rider.findings.verdict().isEmpty()
        && rider.proposal().segments().keySet().containsAll(offer.getAddedList());
  }

  /** The riders of a job's new head, unless one of them has ended or changed since. */
  public static Optional<List<Job>> ridersOf(Job carrier, State state) {
    Set<Job> riders = new LinkedHashSet<>();
    for (Rider named : carrier.staged().getRidersList()) {
      Job rider = state.job(named.getJob());
      if (rider == null || rider.epoch != named.getEpoch() || !mayRide(rider, carrier)) {
        return Optional.empty();
      }
      riders.add(rider);
    }
    return Optional.of(List.copyOf(riders));
  }
}
