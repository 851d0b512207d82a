package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.mayfly.client.Parallel;
import dev.mayfly.storage.minio.StorageNodes;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps MinIO from starting on a disk that has gone back in time. It rebuilds an empty disk, but
 * believes an old one, which can then outvote what the store has acknowledged. So each disk's
 * starts and stops are counted on all disks, and one that knows of fewer than another does is old.
 * So may a copy be, which shows in the time at which its count's file last changed, unless all are
 * copies. {@link MinioRuns} tells a snapshot of the last run.
 */
record MinioFolders(List<Path> disks) {
  private static final String STARTS = "mayfly-starts-of-";
  private static final Pattern START = Pattern.compile("(\\d{1,18}) (.*)");
  private static final String SYSTEM = ".minio.sys";
  private static final String FORMAT = SYSTEM + "/format.json";
  private static final String HEALING = SYSTEM + "/buckets/.healing.bin";

  /** MinIO ignores any other folder, such as {@link #ASIDE} or {@code lost+found}. */
  private static final Pattern BUCKET = Pattern.compile("[a-z0-9][a-z0-9.-]*");

  private static final String ASIDE = ".mayfly-old-";

  /** MinIO keeps that file afterwards, with this flag in MessagePack. */
  private static final String HEALED = "\250Finished\303";

  /**
   * A disk's last start, as some disk knows it.
   *
   * @param changed when the disk's own count was written. Only the other disks hold that
   */
  private record Start(long number, String changed) {
    static final Start NONE = new Start(0, "");
  }

  /** Before MinIO starts on some of the disks. One old disk among sound ones is set aside. */
  void prepare(List<Path> starting) throws IOException {
    if (starting.isEmpty()) {
      return;
    }
    List<Path> used =
        disks.stream()
            .filter(disk -> Files.exists(disk.resolve(FORMAT)) && works(() -> read(disk, disk)))
            .toList();
    List<Path> unended = MinioRuns.unended(starting.stream().filter(used::contains).toList());
    if (unended.size() > 1) {
      throw new IOException(
          "MinIO was not started, since these folders are as they were while it ran: %s. Either its machine went down, or they are snapshots, which could bring deleted files back and hide stored ones. Empty a folder that was put back by itself. If none was, or all are from one moment, delete the file %s in each"
              .formatted(unended, MinioRuns.MARK));
    }
    Set<Path> old = new HashSet<>();
    Set<Path> copies = new HashSet<>();
    boolean anyIsOriginal = false;
    for (Path disk : used) {
      Start own = startOf(disk, disk);
      Start latest = latestStart(disk);
      if (own.number() < latest.number()) {
        old.add(disk);
      }
      if (latest.changed().isEmpty()) {
        continue;
      }
      if (latest.changed().equals(changeTime(disk))) {
        anyIsOriginal = true;
      } else {
        copies.add(disk);
      }
    }
    for (Path disk : starting) {
      var _ = works(() -> Files.createDirectories(disk));
    }
    if (old.isEmpty() && !anyIsOriginal) {
      for (Path disk : used) {
        countStart(disk);
      }
    } else {
      old.addAll(copies);
    }
    old.addAll(unended);
    for (Path disk : starting) {
      if (old.contains(disk)) {
        requireOthersSound(disk, old);
        setAside(disk);
      }
    }
    for (Path disk : starting) {
      countStart(disk);
    }
  }

  /**
   * Before MinIO starts on a disk whose peers are on other machines. A folder on another disk of
   * this machine keeps the count in their place. Nothing here shows whether they are sound, so an
   * old disk is refused, and not emptied.
   */
  static void prepareAlone(Path disk, Path witness) throws IOException {
    MinioFolders pair = new MinioFolders(List.of(disk, Files.createDirectories(witness)));
    Start latest = pair.latestStart(disk);
    if (Files.exists(disk.resolve(FORMAT))) {
      if (pair.startOf(disk, disk).number() < latest.number()
          || !(latest.changed().isEmpty() || latest.changed().equals(pair.changeTime(disk)))) {
        throw new IOException(
            "MinIO was not started, since %s is a copy or is older than its last start, and could bring deleted files back and hide stored ones. Put the current folder back, or empty this one while all other nodes are sound. If all nodes were restored from one backup, delete %s"
                .formatted(disk, witness));
      }
      if (!MinioRuns.unended(List.of(disk)).isEmpty()) {
        throw new IOException(
            "MinIO was not started, since %s is as it was while MinIO ran. Either it still runs, or this machine went down, or the folder is a snapshot, which could bring deleted files back and hide stored ones. Empty a snapshot while all other nodes are sound. If the machine went down, delete the file %s in the folder"
                .formatted(disk, MinioRuns.MARK));
      }
    }
    pair.countStart(disk);
  }

  /** After MinIO has stopped on some of the disks, so that a snapshot of its run is old. */
  void stopped(List<Path> stopped) throws IOException {
    for (Path disk : stopped) {
      // One that was replaced under the running node must go on looking old.
      if (works(() -> changeTime(disk))
          && latestStart(disk).equals(new Start(startOf(disk, disk).number(), changeTime(disk)))) {
        countStart(disk);
        var _ = works(() -> Files.deleteIfExists(disk.resolve(MinioRuns.MARK)));
      }
    }
  }

  private void requireOthersSound(Path disk, Set<Path> old) throws IOException {
    if (old.size() > 1
        || disks.stream()
            .anyMatch(
                any ->
                    !Files.exists(any.resolve(FORMAT)) || (!any.equals(disk) && isHealing(any)))) {
      throw new IOException(
          "MinIO was not started, since %s is a copy or is older than other storage folders, and could bring deleted files back and hide stored ones. It can't be rebuilt while another is old, empty or healing. Put the current folders back, or restore them all from one backup. To start on them as they are, delete the files %s* and %s in each"
              .formatted(disk, STARTS, MinioRuns.MARK));
    }
  }

  private static boolean isHealing(Path disk) {
    Path tracker = disk.resolve(HEALING);
    try {
      return Files.exists(tracker) && !Files.readString(tracker, ISO_8859_1).contains(HEALED);
    } catch (IOException unknown) {
      return true;
    }
  }

  /** Within the folder, since that may be a mount point. */
  private void setAside(Path disk) throws IOException {
    List<String> buckets;
    try (Stream<Path> entries = Files.list(disk)) {
      buckets =
          entries
              .filter(Files::isDirectory)
              .map(entry -> String.valueOf(entry.getFileName()))
              .filter(BUCKET.asMatchPredicate())
              .toList();
    }
    requireRoomToHeal(disk, buckets);
    Path aside = Files.createDirectories(disk.resolve(ASIDE + latestStart(disk).number()));
    for (String bucket : buckets) {
      Files.move(disk.resolve(bucket), aside.resolve(bucket));
    }
    // Last, so that a disk which is half moved is still known to be old.
    Files.move(disk.resolve(SYSTEM), aside.resolve(SYSTEM));
    System.err.printf(
        "mayfly: %s was a copy or was older than the other storage folders, so it starts empty and"
            + " MinIO rebuilds it; what it held is in %s%n",
        disk, aside);
  }

  /** MinIO would fill the disk, and go on in silence without it. */
  private static void requireRoomToHeal(Path disk, List<String> buckets) throws IOException {
    FileStore drive = Files.getFileStore(disk);
    long block = drive.getBlockSize();
    long needed = 0;
    for (String bucket : buckets) {
      try (Stream<Path> tree = Files.walk(disk.resolve(bucket))) {
        needed += tree.mapToLong(path -> Math.ceilDiv(path.toFile().length(), block) * block).sum();
      }
    }
    if (StorageNodes.isFull(drive.getUsableSpace() - needed, drive.getTotalSpace())) {
      throw new IOException(
          "MinIO was not started, since %s is a copy or is older than the other storage folders, and its disk has no room to rebuild it beside the %d MiB that it holds. Put the current folder back, or move or delete everything in this one, with %s, and start it again"
              .formatted(disk, needed >> 20, SYSTEM));
    }
  }

  /**
   * On the disk itself first, so that neither a crash nor its failure makes it look old. Its own
   * count only grows, so it is written in place, which a full disk allows.
   */
  private void countStart(Path disk) throws IOException {
    long number = latestStart(disk).number() + 1;
    if (!works(() -> Files.writeString(countFile(disk, disk), number + " ", CREATE, SYNC))) {
      return;
    }
    String start = number + " " + changeTime(disk);
    for (Path witness : disks) {
      if (!witness.equals(disk)) {
        Path file = countFile(witness, disk);
        var _ = works(() -> Files.writeString(file, start, CREATE, TRUNCATE_EXISTING, SYNC));
      }
    }
  }

  /** MinIO runs on without a disk that has failed, which is then like one that is away. */
  private static boolean works(Parallel.Call<?> access) {
    try {
      var _ = access.run();
      return true;
    } catch (IOException failed) {
      return false;
    }
  }

  /** No copy can keep it. */
  private String changeTime(Path disk) throws IOException {
    Path own = countFile(disk, disk);
    return Files.exists(own) ? Files.getAttribute(own, "unix:ctime").toString() : "";
  }

  private Start latestStart(Path disk) {
    Start latest = startOf(disk, disk);
    for (Path witness : disks) {
      Start known = startOf(witness, disk);
      latest = !witness.equals(disk) && known.number() >= latest.number() ? known : latest;
    }
    return latest;
  }

  private Start startOf(Path witness, Path disk) {
    try {
      return read(witness, disk);
    } catch (IOException failed) {
      return Start.NONE;
    }
  }

  private Start read(Path witness, Path disk) throws IOException {
    Path file = countFile(witness, disk);
    Matcher text = START.matcher(Files.notExists(file) ? "" : Files.readString(file, ISO_8859_1));
    return text.matches() ? new Start(Long.parseLong(text.group(1)), text.group(2)) : Start.NONE;
  }

  private Path countFile(Path witness, Path disk) {
    return witness.resolve(STARTS + (disks.indexOf(disk) + 1));
  }
}
