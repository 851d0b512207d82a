package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.front.Traffic;
import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;

/** What a job used, by the platform's meter and the fronts' counters rather than its own word. */
record Bill(Run run, Traffic traffic, int workers) {
  void addTo(Report report, Ideal ideal) {
    long others = traffic.get(Count.READS) + traffic.get(Count.WRITES) + traffic.get(Count.DELETES);
    report.figure(
        "requests for input",
        "%d reads, %d listings, %d refused for their rate"
            .formatted(
                traffic.get(Count.INPUT_READS),
                traffic.get(Count.INPUT_LISTINGS),
                traffic.get(Count.INPUT_REFUSED)));
    report.figure(
        "requests besides input, by kind",
        "%d reads, %d writes and listings, %d deletes, %d refused for their rate"
            .formatted(
                traffic.get(Count.READS),
                traffic.get(Count.WRITES),
                traffic.get(Count.DELETES),
                traffic.get(Count.REFUSED)));
    report.figure("requests besides input", others);
    report.figure("requests besides input, for each worker", (double) others / workers);
    report.figure("GB of input read", gigabytes(Count.INPUT_BYTES));
    report.figure(
        "GB written to the store (exchange, state and result)", gigabytes(Count.BYTES_WRITTEN));
    report.figure("GB of those that are the result", gigabytes(Count.BYTES_PUBLISHED));
    report.figure("GB of writes that were sent again", gigabytes(Count.BYTES_REPEATED));
    report.figure("GB read from the store", gigabytes(Count.BYTES_READ));
    report.figure("MB written to the store, for each worker", megabytesEach(Count.BYTES_WRITTEN));
    report.figure("MB read from the store, for each worker", megabytesEach(Count.BYTES_READ));
    report.figure(
        "MB to and from the store, for each worker",
        megabytesEach(Count.BYTES_WRITTEN) + megabytesEach(Count.BYTES_READ));
    report.figure(
        "the same without the result",
        megabytesEach(Count.BYTES_WRITTEN)
            + megabytesEach(Count.BYTES_READ)
            - megabytesEach(Count.BYTES_PUBLISHED));
    report.figure("reads of input in the busiest second", traffic.peak(Count.INPUT_READS));
    report.figure("other reads in the busiest second", traffic.peak(Count.READS));
    report.figure("writes in the busiest second", traffic.peak(Count.WRITES));
    report.figure("dollars", dollars());
    report.figure("ideal dollars", ideal.dollars());
    report.figure("dollars against the ideal", dollars() / ideal.dollars());
    report.figure("ideal seconds", ideal.seconds());
    report.figure("seconds over the ideal", run.seconds() - ideal.seconds());
    report.figure("time against the ideal", run.seconds() / ideal.seconds());
  }

  double dollars() {
    return run.computeDollars() + traffic.dollars();
  }

  private double megabytesEach(Count count) {
    return Math.rint((double) traffic.get(count) / workers / 1e5) / 10;
  }

  private double gigabytes(Count count) {
    return Math.rint((double) traffic.get(count) / 1e6) / 1e3;
  }
}
