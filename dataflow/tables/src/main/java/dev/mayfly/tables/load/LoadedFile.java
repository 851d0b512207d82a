package dev.mayfly.tables.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.listing.FileDigest;
import dev.mayfly.formats.listing.KeyRange;
import java.util.Comparator;
import java.util.zip.CRC32C;

/**
 * One entry of the record. A name that was kept after its bytes changed has several.
 *
 * @param name its key, with its bucket only if that is not the cluster's
 * @param loadedMs the time of its commit, or zero if its {@link Part} has that
 * @param hash of its key, size and ETag: the low half of its {@link FileDigest}
 */
record LoadedFile(String name, long size, long modifiedMs, Load.How how, long loadedMs, long hash) {
  static final Comparator<LoadedFile> BY_NAME =
      Comparator.comparing(LoadedFile::name, KeyRange::compare);

  static LoadedFile of(InputFile file, Load.How how) {
    return new LoadedFile(
        file.key(), file.size(), file.modifiedMs(), how, 0, FileDigest.of(file).low());
  }

  int nameHash() {
    CRC32C crc = new CRC32C();
    crc.update(name.getBytes(UTF_8));
    return (int) crc.getValue();
  }

  /** The start of a name that gives its bucket, or nothing for the cluster's own. */
  static String bucketOf(String name) {
    return name.startsWith("s3://")
        ? name.substring(0, name.indexOf('/', "s3://".length()) + 1)
        : "";
  }
}
