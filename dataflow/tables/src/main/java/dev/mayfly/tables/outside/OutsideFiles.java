package dev.mayfly.tables.outside;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.metadata.AvroSnappy;
import dev.mayfly.tables.scan.Bounds;
import dev.mayfly.tables.scan.SharedStorage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** The objects that another engine's table may name: those in any bucket of the cluster's store. */
public final class OutsideFiles implements SharedStorage {
  private static final long serialVersionUID = 1;

  /** Each metadata file is held whole. */
  static final int MOST_BYTES = 256 << 20;

  private static final Pattern URL = Pattern.compile("(?s)s3[an]?://([A-Za-z0-9][\\w.-]+)/(.+)");

  static {
    AvroSnappy.register();
  }

  /** Reads whole objects. Thread-safe. */
  @FunctionalInterface
  public interface Store {
    /**
     * Opens a key of the cluster's bucket, or {@code s3://BUCKET/KEY}.
     *
     * @throws BadInputException if it is missing
     */
    InputStream open(String key) throws IOException;
  }

  /** Lists objects. */
  @FunctionalInterface
  public interface Lister {
    /** Gives every key that starts with a prefix, which is spelled as a key is. */
    List<String> list(String prefix) throws IOException;
  }

  /** Looks objects up. Thread-safe. */
  @FunctionalInterface
  public interface Sizes {
    /** Gives the size of an object, which is named and missed as by {@link Store#open}. */
    long of(String key) throws IOException;
  }

  private final transient Store store;
  private final transient Sizes sizes;
  private final transient Lister lister;
  private final String bucket;

  /** Those under which all its objects must lie, if it has any. */
  private final transient List<String> prefixes;

  /** The bucket is the cluster's. */
  public OutsideFiles(Store store, Sizes sizes, Lister lister, String bucket) {
    this(store, sizes, lister, bucket, List.of());
  }

  private OutsideFiles(
      Store store, Sizes sizes, Lister lister, String bucket, List<String> prefixes) {
    this.prefixes = prefixes;
    this.sizes = sizes;
    this.store = store;
    this.lister = lister;
    this.bucket = bucket;
  }

  /**
   * Only those under an attached catalog's prefixes, each of the form {@code s3://BUCKET/PATH/}.
   */
  public OutsideFiles within(List<String> declared) {
    return new OutsideFiles(store, sizes, lister, bucket, List.copyOf(declared));
  }

  List<String> prefixes() {
    return prefixes;
  }

  @Override
  public Bounds boundsOf(TableMetadata table) {
    return OutsideFields.of(table, table.currentSnapshot(), table.schema()).bounds();
  }

  /** Refuses a table whose current snapshot lists fewer files than it states. */
  public void requireAllFilesOf(TableMetadata table) {
    try {
      new SnapshotTotals(table, table.currentSnapshot(), this, false).requireAllFiles();
    } catch (IOException e) {
      throw new StorageFault(e);
    }
  }

  /** A user may also give a key of the cluster's bucket. */
  String locationOf(String given) {
    return given.contains("://") ? given : "s3://" + bucket + "/" + given.replaceFirst("^/+", "");
  }

  @Override
  public String keyOf(String location) {
    Matcher url = URL.matcher(location);
    if (!url.matches()) {
      throw new BadInputException(
          "%s is not like s3://BUCKET/KEY, and Mayfly reads only from its cluster's store."
              .formatted(location));
    }
    String name = "s3://" + url.group(1) + "/" + url.group(2);
    if (!prefixes.isEmpty()
        && (prefixes.stream().noneMatch(name::startsWith) || (name + "/").contains("/../"))) {
      throw new BadInputException(location + " lies under none of its catalog's prefixes.");
    } else if (!url.group(1).equals(bucket)) {
      return name;
    } else if (url.group(2).matches("(?s)(.*/)?_mayfly/.*")) {
      // That would go around their grants, and around the pins that keep them from expiry.
      throw new BadInputException(
          location + " is one of this cluster's own objects. Read its table by name.");
    }
    return url.group(2);
  }

  byte[] read(String location) throws IOException {
    try (InputStream in = store.open(keyOf(location))) {
      return bounded(in, location);
    }
  }

  long sizeOf(String location) {
    try {
      return sizes.of(keyOf(location));
    } catch (IOException e) {
      throw new StorageFault(e);
    }
  }

  List<String> keysUnder(String prefix) throws IOException {
    return lister.list(prefix);
  }

  /** Reads a whole metadata file. */
  public static byte[] bounded(InputStream in, String name) throws IOException {
    byte[] bytes = in.readNBytes(MOST_BYTES);
    if (in.read() >= 0) {
      throw new BadInputException("%s has over %d MiB.".formatted(name, MOST_BYTES >> 20));
    }
    return bytes;
  }

  @Override
  public InputFile newInputFile(String location) {
    return new InMemoryInputFile(location, readAvro(location, _ -> true));
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    if (manifest.keyMetadata() != null) {
      throw new BadInputException(manifest.path() + " is encrypted.");
    }
    byte[] stored =
        readAvro(
            manifest.path(),
            bytes -> bytes.length >= manifest.length() || hasAllEntries(bytes, manifest));
    try {
      return new InMemoryInputFile(
          manifest.path(), FixedPartitions.forTheLibrary(stored, manifest));
    } catch (IOException e) {
      throw new BadInputException(manifest.path() + " is damaged.", e);
    }
  }

  /** Moving a table to a shorter path shortens its manifests, and leaves their lengths listed. */
  private static boolean hasAllEntries(byte[] manifest, ManifestFile listed) {
    if (listed.addedFilesCount() == null
        || listed.existingFilesCount() == null
        || listed.deletedFilesCount() == null) {
      return false;
    }
    long entries = 0;
    try (var blocks =
        new DataFileReader<>(new SeekableByteArrayInput(manifest), new GenericDatumReader<>())) {
      for (; blocks.hasNext(); blocks.nextBlock()) {
        entries += blocks.getBlockCount();
      }
    } catch (IOException | AvroRuntimeException e) {
      return false;
    }
    return entries
        >= (long) listed.addedFilesCount()
            + listed.existingFilesCount()
            + listed.deletedFilesCount();
  }

  /** Avro's reader would take a file that is cut off for one with fewer entries. */
  byte[] readAvro(String location, Predicate<byte[]> isWhole) {
    byte[] bytes;
    try {
      bytes = read(location);
    } catch (IOException e) {
      throw new StorageFault(e);
    }
    if (!endsWithABlock(bytes) || !isWhole.test(bytes)) {
      throw new BadInputException(location + " is damaged: it is cut off, or is not Avro.");
    }
    try {
      return IntegerWidths.asSpecified(bytes);
    } catch (DataFileWriter.AppendWriteException e) {
      throw new BadInputException(location + " has a number that is too large for its field.", e);
    } catch (IOException | AvroRuntimeException e) {
      throw new BadInputException(location + " is damaged.", e);
    }
  }

  /** The header and every block end with the same random marker. */
  private static boolean endsWithABlock(byte[] avro) {
    try (var blocks =
        new DataFileReader<>(new SeekableByteArrayInput(avro), new GenericDatumReader<>())) {
      int headerEnd = (int) blocks.previousSync();
      int marker = DataFileConstants.SYNC_SIZE;
      return Arrays.equals(
          avro, headerEnd - marker, headerEnd, avro, avro.length - marker, avro.length);
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw new UnsupportedOperationException("another engine's table is only read");
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("another engine's table is only read");
  }

  /** The library reports damaged bytes as a plain {@link UncheckedIOException}. */
  static final class StorageFault extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    StorageFault(IOException cause) {
      super(cause);
    }
  }
}
