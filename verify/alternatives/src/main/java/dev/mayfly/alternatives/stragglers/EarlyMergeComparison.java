package dev.mayfly.alternatives.stragglers;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Tally;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * Runs the nightly job's scan on the product's scheduler, and prints when its readers could have
 * read it. {@code -Dunmerged=true} turns early merges off, {@code -Dstores} chooses among the
 * troubles, {@code -Doutages} among the outages, and {@code -Dtrace=true} prints each run's course.
 * {@code -Dmemory=1024} takes small workers, and {@link NightlyKeys} has more options.
 */
public final class EarlyMergeComparison {
  /** Bytes and requests are for each slot. */
  private record Run(
      double scanned, double read, double megabytes, double requests, double segments, long cuts) {}

  /** Beyond so many reads, the planner adds a level of mergers, which takes about so long. */
  private static final int DIRECT_READS = 3072;

  private static final double LEVEL_SECONDS = 1.5;

  private static final String STORES = "FLEETS_STORE,FLEETS_SHARED_STORE,FAULTS_5";

  private EarlyMergeComparison() {}

  /** The arguments are the number of seeds, and then the numbers of slots. */
  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    JobShape.Input input =
        Boolean.getBoolean("unmerged") ? JobShape.Input.NIGHTLY : JobShape.Input.NIGHTLY_MERGED;
    System.out.println(
        "| Slots | Store | Merges | Scan ends, s | Read, s (worst) | MB a slot | Requests a slot"
            + " | Segments left | Cuts |");
    for (String slots : List.of(arguments).subList(1, arguments.length)) {
      for (String store : System.getProperty("stores", STORES).split(",", -1)) {
        for (String outage : System.getProperty("outages", "NONE").split(",", -1)) {
          compare(
              Integer.parseInt(slots),
              Trouble.valueOf(store),
              Outage.valueOf(outage),
              input,
              seeds);
        }
      }
    }
  }

  private static void compare(
      int slots, Trouble store, Outage outage, JobShape.Input input, int seeds) {
    JobShape shape =
        new JobShape(slots, new JobShape.Work(slots, 171 * NightlyKeys.DAYS / 7, input, 0));
    List<Run> runs =
        LongStream.rangeClosed(1, seeds)
            .parallel()
            .mapToObj(
                seed -> run(new ModelledJob(shape, store, Rival.PRODUCT, seed), store, outage))
            .toList();
    System.out.printf(
        Locale.ROOT,
        "| %d | %s | %b | %.1f | %.1f (%.1f) | %.0f | %.1f | %.0f | %.0f |%n",
        slots,
        outage == Outage.NONE ? store : store + ", " + outage,
        input == JobShape.Input.NIGHTLY_MERGED,
        at(runs, Run::scanned, 0.5),
        at(runs, Run::read, 0.5),
        at(runs, Run::read, 1),
        at(runs, Run::megabytes, 0.5),
        at(runs, Run::requests, 0.5),
        at(runs, Run::segments, 0.5),
        at(runs, each -> (double) each.cuts(), 0.5));
  }

  /** What is left is read once, by the store's rate, a read a segment, and the slots' cores. */
  private static Run run(ModelledJob job, Trouble store, Outage outage) {
    outage.plan(job);
    double scanned = job.run().seconds();
    LongSummaryStatistics left = segments(job);
    double slots = job.shape.slots;
    double bytes = (double) left.getSum() / slots;
    double reading =
        Math.max(
            bytes
                / Math.min(store.storeBytesPerSecond(), 1000 * ModelledAttempt.MERGED_BYTES_PER_MS),
            (double) left.getCount() / 4400);
    return new Run(
        scanned,
        scanned
            + reading
            + (left.getCount() * Math.min(slots, 64) > DIRECT_READS ? LEVEL_SECONDS : 0),
        ((double) (job.store.bytesWritten + job.store.bytesRead) / slots + bytes) / 1e6,
        (double) (job.store.requests + left.getCount()) / slots,
        (double) left.getCount(),
        job.job().tally(Tally.SPLITS));
  }

  private static LongSummaryStatistics segments(ModelledJob job) {
    return job.job().stages().getFirst().segments().stream()
        .map(each -> each.getObject())
        .mapToLong(ObjectRef::getSize)
        .summaryStatistics();
  }

  static String describe(ModelledJob job) {
    List<Stage> stages = job.job().stages();
    return "%3d s: %4d scan, %3d merge, %5d segments of %5d MB; %6d MB written, %6d read"
        .formatted(
            job.agenda.nowMs() / 1000,
            stages.getFirst().leases().size(),
            stages.get(1).leases().size(),
            segments(job).getCount(),
            segments(job).getSum() / 1_000_000,
            job.store.bytesWritten / 1_000_000,
            job.store.bytesRead / 1_000_000);
  }

  private static double at(List<Run> runs, ToDoubleFunction<Run> value, double share) {
    return Report.percentile(runs.stream().map(value::applyAsDouble).toList(), share);
  }
}
