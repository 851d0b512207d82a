package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four disks that were backed up while stopped, and have been started since. */
class MinioFoldersTest {
  private static final String FORMAT = ".minio.sys/format.json";

  /** The times of files advance in steps that are shorter than this. */
  private static final int TICK_MILLIS = 50;

  @TempDir Path folder;
  private List<Path> disks;
  private MinioFolders folders;

  @BeforeEach
  void runAndBackUp() throws IOException {
    disks = Stream.of("a", "b", "c", "d").map(folder::resolve).toList();
    folders = new MinioFolders(disks);
    folders.prepare(disks);
    for (Path disk : disks) {
      create(disk.resolve(FORMAT));
    }
    backUp();
    folders.prepare(disks);
  }

  @Test
  void oneOldDiskStartsEmptyAndIsKeptAside() throws IOException {
    restore(0);
    folders.prepare(disks.subList(0, 1));

    assertThat(disks.getFirst().resolve(FORMAT)).doesNotExist();
    assertThat(folder.resolve("a/.mayfly-old-2").resolve(FORMAT)).exists();
  }

  /** It may be a mount point, which can't be moved. */
  @Test
  void theFolderOfAnOldDiskStaysInPlace() throws IOException {
    restore(0);
    Path disk = disks.getFirst();
    create(disk.resolve("mayfly/t/a.csv/xl.meta"));
    create(disk.resolve("lost+found/1"));
    Object inode = Files.getAttribute(disk, "unix:ino");
    folders.prepare(disks);

    assertThat(Files.getAttribute(disk, "unix:ino")).isEqualTo(inode);
    assertThat(disk.resolve("mayfly")).doesNotExist();
    assertThat(disk.resolve(".mayfly-old-2/mayfly/t/a.csv/xl.meta")).exists();
    assertThat(disk.resolve("lost+found/1")).exists();
  }

  @Test
  void anOldDiskThatHasNoRoomToHealIsLeftAsItIs() throws IOException {
    restore(0);
    Path disk = disks.getFirst();
    Path part = disk.resolve("mayfly/t/a.csv/part.1");
    create(part);
    try (var sparse = new RandomAccessFile(part.toFile(), "rw")) {
      sparse.setLength(Files.getFileStore(disk).getTotalSpace());
    }

    assertThatThrownBy(() -> folders.prepare(disks)).hasMessageContaining("no room");
    assertThat(part).exists();
  }

  @Test
  void anOldDiskThatHealingWouldAllButFillIsLeftAsItIs() throws IOException {
    restore(0);
    Path disk = disks.getFirst();
    Path part = disk.resolve("mayfly/t/a.csv/part.1");
    create(part);
    long free = Files.getFileStore(disk).getUsableSpace();
    try (var sparse = new RandomAccessFile(part.toFile(), "rw")) {
      sparse.setLength(free - (32 << 20));
    }

    Throwable refusal = catchThrowable(() -> folders.prepare(disks));
    assumeTrue(Files.getFileStore(disk).getUsableSpace() - free < 32 << 20, "others freed room");
    assertThat(refusal).hasMessageContaining("no room");
  }

  @Test
  void allDisksMayGoBackTogether() throws IOException {
    for (int disk = 0; disk < disks.size(); disk++) {
      restore(disk);
    }
    for (Path disk : disks) {
      folders.prepare(List.of(disk));
    }

    assertThat(disks).allMatch(disk -> Files.exists(disk.resolve(FORMAT)));
  }

  @Test
  void aClusterThatWasStartedOnceMayBeCopiedWhole() throws Exception {
    List<Path> first = Stream.of("e", "f", "g", "h").map(folder::resolve).toList();
    new MinioFolders(first).prepare(first);
    Thread.sleep(TICK_MILLIS);
    List<Path> copies = first.stream().map(disk -> Path.of(disk + "-copy")).toList();
    for (int disk = 0; disk < first.size(); disk++) {
      create(first.get(disk).resolve(FORMAT));
      copy(first.get(disk), copies.get(disk));
    }
    new MinioFolders(copies).prepare(copies);

    assertThat(copies).allMatch(disk -> Files.exists(disk.resolve(FORMAT)));
  }

  /** A folder in place of each count fails every read and write of it, whoever runs this. */
  @Test
  void aFailedDiskKeepsNoneFromStarting() throws IOException {
    for (int number = 1; number <= disks.size(); number++) {
      Path count = disks.getFirst().resolve("mayfly-starts-of-" + number);
      Files.delete(count);
      Files.createDirectory(count);
    }
    folders.prepare(disks.subList(2, 3));
    folders.prepare(disks);

    assertThat(disks).allMatch(disk -> Files.exists(disk.resolve(FORMAT)));
  }

  @Test
  void twoOldDisksAreRefused() throws IOException {
    restore(0);
    restore(1);

    assertThatThrownBy(() -> folders.prepare(disks)).hasMessageContaining("is older than");
    assertThat(disks).allMatch(disk -> Files.exists(disk.resolve(FORMAT)));
  }

  @Test
  void anOldDiskIsNotEmptiedBesideOneThatHeals() throws IOException {
    restore(0);
    create(disks.getLast().resolve(".minio.sys/buckets/.healing.bin"));

    assertThatThrownBy(() -> folders.prepare(disks)).hasMessageContaining("is older than");
  }

  @Test
  void aDiskThatHasFinishedHealingIsSound() throws IOException {
    restore(0);
    Path tracker = disks.getLast().resolve(".minio.sys/buckets/.healing.bin");
    create(tracker);
    Files.writeString(tracker, "\250Finished\303", ISO_8859_1);
    folders.prepare(disks);

    assertThat(folder.resolve("a/.mayfly-old-2").resolve(FORMAT)).exists();
  }

  @Test
  void aCopyFromSinceTheLastStartIsOldToo() throws Exception {
    Path disk = disks.getFirst();
    Files.move(disk, folder.resolve("current"));
    Thread.sleep(TICK_MILLIS);
    copy(folder.resolve("current"), disk);
    folders.prepare(List.of(disk));

    assertThat(disk.resolve(FORMAT)).doesNotExist();
  }

  @Test
  void restartsLeaveTheDisksAlone() throws IOException {
    for (Path disk : disks) {
      folders.stopped(List.of(disk));
      folders.prepare(List.of(disk));
    }
    folders.stopped(disks);
    folders.prepare(disks);

    assertThat(disks).allMatch(disk -> Files.exists(disk.resolve(FORMAT)));
  }

  @Test
  void startsAfterCrashesLeaveTheDisksAlone() throws IOException {
    for (Path disk : disks) {
      folders.prepare(List.of(disk));
      folders.prepare(List.of(disk));
    }
    folders.prepare(disks);
    folders.prepare(disks);

    assertThat(disks).allMatch(disk -> Files.exists(disk.resolve(FORMAT)));
  }

  @Test
  void aStopCountsAsAStartDoes() throws IOException {
    Path disk = disks.getFirst();
    folders.stopped(List.of(disk));

    assertThat(disks.getLast().resolve("mayfly-starts-of-1")).content().startsWith("3 ");
    Files.writeString(disk.resolve("mayfly-starts-of-1"), "2 ");
    folders.prepare(List.of(disk));
    assertThat(disk.resolve(FORMAT)).doesNotExist();
  }

  @Test
  void aDiskThatWasRestoredUnderItsNodeIsOldAfterAStop() throws IOException {
    restore(0);
    folders.stopped(disks);
    folders.prepare(disks);

    assertThat(disks.getFirst().resolve(FORMAT)).doesNotExist();
  }

  /** A file system's snapshot takes away what came later, and changes no other file. */
  @Test
  void aSnapshotFromSinceTheLastStartIsOldAfterACrashToo() throws Exception {
    Path disk = disks.getFirst();
    Process node = run(List.of(disk));
    List<Path> snapshot;
    try (Stream<Path> files = Files.list(disk)) {
      snapshot = files.toList();
    }
    crash(node, List.of(disk));
    for (Path file : snapshot) {
      if (!Files.exists(file)) {
        create(file);
      }
    }
    folders.prepare(List.of(disk));

    assertThat(disk.resolve(FORMAT)).as("the old disk").doesNotExist();
  }

  @Test
  void theDisksOfAProcessThatCrashedAreCurrent() throws Exception {
    crash(run(disks), disks);
    folders.prepare(disks);

    assertThat(disks).allMatch(disk -> Files.exists(disk.resolve(FORMAT)));
  }

  @Test
  void afterAPowerCutTheOperatorSaysThatNoDiskIsASnapshot() throws IOException {
    for (Path disk : disks) {
      create(disk.resolve(MinioRuns.MARK));
    }
    assertThatThrownBy(() -> folders.prepare(disks))
        .hasMessageContaining("delete the file " + MinioRuns.MARK);
    for (Path disk : disks) {
      Files.delete(disk.resolve(MinioRuns.MARK));
    }
    folders.prepare(disks);

    assertThat(disks).allMatch(disk -> Files.exists(disk.resolve(FORMAT)));
  }

  @Test
  void afterAPowerCutMinioStartsWithNoOperator() throws IOException {
    for (Path disk : disks) {
      create(disk.resolve(MinioRuns.MARK));
    }

    KnownBug.shows(
        "minio-node-on-an-old-disk-gives-a-wrong-count",
        "its machine went down",
        () -> folders.prepare(disks));
  }

  @Test
  void aDiskWithNoPeerOnItsMachineStartsOnlyIfItIsCurrentOrEmpty() throws Exception {
    Path disk = folder.resolve("alone");
    Path witness = folder.resolve("witness");
    create(disk.resolve(FORMAT));
    MinioFolders.prepareAlone(disk, witness);
    copy(disk, folder.resolve("earlier"));
    MinioFolders.prepareAlone(disk, witness);
    Thread.sleep(TICK_MILLIS);
    copy(disk, folder.resolve("latest"));

    create(disk.resolve(MinioRuns.MARK));
    assertThatThrownBy(() -> MinioFolders.prepareAlone(disk, witness))
        .hasMessageContaining("snapshot");
    for (String backup : List.of("earlier", "latest")) {
      Files.move(disk, folder.resolve("before-" + backup));
      Files.move(folder.resolve(backup), disk);
      assertThatThrownBy(() -> MinioFolders.prepareAlone(disk, witness))
          .hasMessageContaining("is a copy or is older");
    }
    Files.move(disk, folder.resolve("emptied"));
    MinioFolders.prepareAlone(Files.createDirectory(disk), witness);
    create(disk.resolve(FORMAT));
    MinioFolders.prepareAlone(disk, witness);
  }

  private static Process run(List<Path> own) throws IOException {
    Process node =
        new ProcessBuilder(MinioRuns.marking(own, List.of("sh", "-c", "echo; exec cat"))).start();
    assertThat(node.getInputStream().read()).isEqualTo('\n');
    return node;
  }

  private static void crash(Process node, List<Path> own) throws Exception {
    node.destroyForcibly().waitFor();
    assertThat(MinioRuns.unended(own)).isEmpty();
  }

  private void backUp() throws IOException {
    for (int disk = 0; disk < disks.size(); disk++) {
      copy(disks.get(disk), folder.resolve("backup" + disk));
    }
  }

  private void restore(int disk) throws IOException {
    Files.move(disks.get(disk), folder.resolve("current" + disk));
    Files.move(folder.resolve("backup" + disk), disks.get(disk));
  }

  private static void create(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    Files.createFile(file);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path path : tree.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
