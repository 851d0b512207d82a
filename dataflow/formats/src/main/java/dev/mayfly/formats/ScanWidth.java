package dev.mayfly.formats;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Compression;
import dev.mayfly.formats.file.FileKind.Syntax;
import java.util.List;

/**
 * How many workers a table's files can keep busy before they only wait for the store's request
 * rate. It is a first guess from sizes, which the leader corrects by what it measures.
 */
final class ScanWidth {
  /** A store serves a burst of this many seconds' requests at once. */
  private static final double BURST_SECONDS = 1;

  /** Compressed text takes about this many times as long to parse as to fetch. */
  private static final double PARSING = 1.5;

  /** As many as a scan keeps in flight. */
  private static final int READS_AT_ONCE = 32;

  /** A Parquet file of up to this size can be fetched whole. A larger one's footer comes first. */
  private static final long ONE_READ_BYTES = 16 << 20;

  private ScanWidth() {}

  static int of(List<InputFile> files, TableOptions options, Speeds speeds) {
    double leastSeconds = (double) speeds.latency().toMillis() / 1000 / READS_AT_ONCE;
    double workSeconds = 0;
    long reads = 0;
    for (InputFile file : files) {
      FileKind kind = FileKind.of(file, options);
      double fetch = (double) file.size() / speeds.linkBytesPerSecond();
      double seconds = kind.compression() == Compression.NONE ? fetch : PARSING * fetch;
      workSeconds += Math.max(leastSeconds * file.count(), seconds);
      boolean isLarge = file.size() / file.count() > ONE_READ_BYTES;
      reads += file.count() * (kind.syntax() == Syntax.PARQUET && isLarge ? 2L : 1L);
    }
    double waitSeconds = (double) reads / speeds.scanReadsPerSecond() - BURST_SECONDS;
    return waitSeconds <= 0 ? Integer.MAX_VALUE : (int) Math.ceil(workSeconds / waitSeconds);
  }
}
