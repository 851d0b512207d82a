package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.harness.Sizes;
import dev.mayfly.benchmarks.pool.ClickFiles;
import dev.mayfly.benchmarks.pool.ClickTable;
import dev.mayfly.benchmarks.pool.Dimension;
import dev.mayfly.benchmarks.pool.Events;
import dev.mayfly.benchmarks.pool.Format;
import dev.mayfly.benchmarks.pool.WideFiles;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the query and its clicks. */
final class Workload {
  private static final long DEFAULT_BYTES_PER_WORKER = 14_000_000_000L;
  private static final long FORM_BYTES_PER_WORKER = 2_000_000_000L;
  private static final Duration DEFAULT_WIDE_WORK = Duration.ofMinutes(3);

  @Option(
      names = "--size",
      converter = Sizes.class,
      description = "Of the clicks as CSV, such as 448GB or 40TB. Default: 14GB for each worker.")
  private @Nullable Long size;

  @Option(
      names = "--work",
      description = "Instead of a size, how long each worker's share should take at best.")
  private @Nullable Duration work;

  @Option(
      names = "--shape",
      description = "The query: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  Shape shape = Shape.NIGHTLY;

  @Option(
      names = "--format",
      description = "Of the clicks: ${COMPLETION-CANDIDATES}. Default: csv, or jsonl.gz if wide.")
  private @Nullable Format format;

  @Option(
      names = "--file-size",
      converter = Sizes.class,
      description = "Of each file as CSV, from 310KB. Default: 250MB, or 32MB if wide.")
  private @Nullable Long fileSize;

  @Option(
      names = "--wide",
      description =
          "Clicks with 100 columns and text keys, as jsonl.gz or parquet. Sizes are then as stored,"
              + " and the default is 3m of work.")
  private boolean wide;

  @Option(
      names = "--form",
      description =
          "Instead of a shape, a heavy form of the job over Parquet whose keys don't repeat:"
              + " ${COMPLETION-CANDIDATES}. The default size is 2GB for each worker.")
  @Nullable Form form;

  /** The rows of a heavy form. */
  Events events(Form chosen, int workers) {
    if (work != null || format != null || fileSize != null || wide || shape != Shape.NIGHTLY) {
      throw new IllegalArgumentException(
          "--form takes no --work, --shape, --format, --file-size or --wide");
    }
    return chosen.events(Objects.requireNonNullElse(size, workers * FORM_BYTES_PER_WORKER));
  }

  ClickTable clicks(int workers) {
    if (size != null && work != null) {
      throw new IllegalArgumentException("give --size or --work, not both");
    } else if (wide && (shape.billing() == Dimension.LARGE_BILLING || shape == Shape.DIMENSIONS)) {
      throw new IllegalArgumentException("--shape " + shape + " needs numeric keys; drop --wide");
    } else if (size != null || (work == null && !wide)) {
      return sized(Objects.requireNonNullElse(size, workers * DEFAULT_BYTES_PER_WORKER));
    }
    long sampleBytes = 16 * fileSize();
    double sampleSeconds = Ideal.workSeconds(shape, sized(sampleBytes), 0);
    double seconds = Objects.requireNonNullElse(work, DEFAULT_WIDE_WORK).toMillis() / 1e3;
    return sized((long) (seconds * workers / sampleSeconds * (double) sampleBytes));
  }

  private ClickTable sized(long bytes) {
    return wide
        ? WideFiles.sized(Objects.requireNonNullElse(format, Format.JSONL_GZ), bytes, fileSize())
        : ClickFiles.sized(
            Objects.requireNonNullElse(format, Format.CSV), shape.billing(), bytes, fileSize());
  }

  private long fileSize() {
    return Objects.requireNonNullElse(fileSize, wide ? 32_000_000L : 250_000_000L);
  }
}
