package dev.mayfly.scheduler.core.state.bucket;

import dev.mayfly.proto.Receipt;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.outputs.Lineage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the bucket is told of a job, so that a retry is still recognised once the log is lost. */
public final class Receipts {
  /** The bucket keeps as many as the log can remember. */
  public static final int MOST = Lineage.MOST_RESULTS;

  private Receipts() {}

  /** Where a job's receipt goes, if its seal calls for one. */
  public static Optional<ReceiptKey> keyOf(Job job) {
    return job.seal.hasMarker()
        ? Optional.of(new ReceiptKey(job.seal.getMarker(), job.id()))
        : Optional.empty();
  }

  /** The receipt of a job that is publishing. It leaves out all that a repeat can still change. */
  public static Receipt of(State state, Job job) {
    ReserveJob.Builder request =
        job.reservation.toBuilder().clearFirstTriedAtMs().clearMachineMs().clearSeen().clearTryId();
    state.lineage.numbered(job.sources).stream()
        .filter(source -> !source.job.isEmpty())
        .forEach(
            source ->
                request.addReads(
                    new ManifestKey(source.path, source.version, source.job).toString()));
    return Receipt.newBuilder()
        .setReservation(request)
        .setSeal(job.seal)
        .setName(job.spec.getName())
        .build();
  }

  /**
   * A result that the log remembers, which it does for longer than the job.
   *
   * @param highest the highest version under which some disk may hold it, or zero
   * @param receipt if one was due
   */
  public record Remembered(
      String path, String job, long firstVersion, long highest, Optional<ReceiptKey> receipt) {}

  /** Oldest first. */
  public static List<Remembered> remembered(State state) {
    return state
        .lineage
        .ofKnownJobs()
        .filter(result -> !result.path.startsWith(Layout.PRINTED))
        .map(
            result ->
                new Remembered(
                    result.path,
                    result.job,
                    result.firstVersion,
                    result.gone && !result.lost ? 0 : result.version,
                    Optional.ofNullable(result.receiptMarker)
                        .map(marker -> new ReceiptKey(marker, result.job))))
        .toList();
  }

  /** Whether the log has dropped results for lack of room. */
  public static boolean haveOverflowed(State state) {
    return state.lineage.hasDropped();
  }

  /**
   * The ids of the jobs that the log knows to have published. One that it shows as failed may only
   * have run out of time since the log went back.
   */
  public static Set<String> settled(State state) {
    return Stream.concat(state.lineage.jobs(), state.jobs().stream().map(Job::id))
        .filter(
            id -> Stream.ofNullable(state.job(id)).allMatch(job -> job.state == JobState.SUCCEEDED))
        .collect(Collectors.toSet());
  }
}
