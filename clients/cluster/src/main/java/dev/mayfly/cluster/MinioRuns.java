package dev.mayfly.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Marks a disk for exactly as long as MinIO runs on it. So every snapshot of a run has the mark,
 * and the disk of a process that has crashed does not. It also stays if the whole machine goes
 * down.
 */
final class MinioRuns {
  static final String MARK = "mayfly-running";

  private static final Duration REMOVAL = Duration.ofSeconds(3);

  /** Only MinIO holds the pipe open, so {@code xargs} removes the marks however that ends. */
  private static final String SCRIPT =
      """
      exec 9> >(trap '' HUP INT TERM; exec xargs -0 rm -f --)
      while [ "$1" != -- ]; do
        { touch "$1" && sync "${1%/*}"; } 2>/dev/null
        printf '%s\\0' "$1" >&9
        shift
      done
      shift
      exec "$@"
      """;

  private MinioRuns() {}

  /** A command that marks the disks, and then becomes MinIO's process. */
  static List<String> marking(List<Path> disks, List<String> minio) {
    List<String> command = new ArrayList<>(List.of("bash", "-c", SCRIPT, "minio"));
    disks.forEach(disk -> command.add(disk.resolve(MARK).toAbsolutePath().toString()));
    command.add("--");
    command.addAll(minio);
    return command;
  }

  /** Those whose last run is not known to have ended on them. */
  static List<Path> unended(List<Path> disks) throws IOException {
    var _ = Waits.until(REMOVAL, () -> disks.stream().noneMatch(MinioRuns::isMarked));
    return disks.stream().filter(MinioRuns::isMarked).toList();
  }

  private static boolean isMarked(Path disk) {
    return Files.exists(disk.resolve(MARK));
  }
}
