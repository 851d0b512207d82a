package dev.mayfly.cluster;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** How to run this machine's node of a MinIO store that spans several. */
public record MinioNode(Map<String, String> environment, List<String> command) {
  /** In the cluster folder, by machine and disk, since machines may copy or share that folder. */
  private static final String STARTS = "minio-starts";

  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  /**
   * Counts a start on each of the node's disks, and throws if one has gone back in time.
   *
   * @param words the node's folders, {@code --}, and the arguments of {@code minio server}
   */
  public static MinioNode prepare(Path cluster, List<String> words) throws IOException {
    int divide = words.indexOf("--");
    if (divide < 1) {
      throw new IllegalArgumentException(
          "give this machine's folders, and then the arguments of 'minio server', as in: mayfly"
              + " minio /data/minio -- --address :9000 'https://m{1...4}:9000/data/minio'");
    }
    var keys = Credentials.fromEnvironment(Secrets.read(cluster), StorageSettings.PREFIX);
    Map<String, String> environment = Minio.environment(keys);
    List<String> minio = new ArrayList<>();
    minio.addAll(List.of(Minio.require(Installation.find()).toString(), "server"));
    minio.addAll(words.subList(divide + 1, words.size()));
    Path starts = cluster.resolve(STARTS).resolve(Files.readString(HOST_NAME).strip());
    List<Path> disks = new ArrayList<>();
    for (String folder : words.subList(0, divide)) {
      Path disk = Path.of(folder).toAbsolutePath().normalize();
      if (!Files.isDirectory(disk)) {
        throw new IOException("MinIO was not started, since there is no folder " + disk);
      }
      MinioFolders.prepareAlone(disk, Path.of(starts.toString(), disk.toString()));
      disks.add(disk);
    }
    return new MinioNode(environment, MinioRuns.marking(disks, minio));
  }
}
