package dev.mayfly.tables.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.FileSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.zip.CRC32C;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Storage as Iceberg's library sees it. A manifest, a list of them or an archive has its size and
 * checksum in its name, so a table's head vouches for all its metadata. Thread-safe.
 */
public final class MetadataFiles implements FileIO {
  private static final long serialVersionUID = 1;
  private static final Pattern NAME =
      Pattern.compile(".*\\.(\\d{1,10})\\.(\\p{XDigit}{8})\\.(avro|json)");

  /** The damage may have been done on the way. */
  private static final int MOST_READS = 4;

  private static final int CONCURRENT_READS = 64;

  /** A commit looks at the same manifests for conflicts, for its files and to write them again. */
  private static final long MOST_KEPT_BYTES = 32 << 20;

  private final transient FileSource source;
  private final transient @Nullable TaskContext task;
  private transient EntryStyle style;
  private final transient Map<String, byte[]> written = new ConcurrentHashMap<>();
  private final transient Map<String, byte[]> kept = new ConcurrentHashMap<>();
  private final transient AtomicLong keptBytes = new AtomicLong();

  private MetadataFiles(FileSource source, @Nullable TaskContext task, String bucket) {
    this.source = source;
    this.task = task;
    this.style = EntryStyle.inBucket(bucket);
  }

  /** One that can't write. */
  public static MetadataFiles readFrom(FileSource source) {
    return new MetadataFiles(source, null, "");
  }

  /** One that writes segments of a task. */
  public static MetadataFiles writtenBy(TaskContext task, String bucket) {
    return new MetadataFiles(task::read, task, bucket);
  }

  /** Call this before anything is written to another catalog's table. */
  public void writeFor(TableMetadata shared) {
    style = EntryStyle.sharing(shared);
  }

  public EntryStyle style() {
    return style;
  }

  /** The name by which other engines find an object. */
  public static String location(String bucket, String key) {
    return "s3://" + bucket + "/" + key;
  }

  /**
   * A table's files are in the cluster's bucket, whatever that was called when they were written.
   */
  public static String keyOf(String location) {
    return location.substring(location.indexOf('/', "s3://".length()) + 1);
  }

  public static String keyOfFile(DataFile entry) {
    return keyOf(entry.location());
  }

  public TableMetadata readHead(StoredObject head, String ownBucket) {
    String json = new String(read(head.key(), head.size(), head.crc32c()), UTF_8);
    try {
      return TableMetadataParser.fromJson(location(ownBucket, head.key()), json);
    } catch (RuntimeException e) {
      throw new BadInputException(
          head.key() + " is not the metadata of a table: " + e.getMessage(), e);
    }
  }

  private byte[] read(String key, long size, int checksum) {
    return MetadataCache.get(key, size, checksum, () -> fetch(key, size, checksum));
  }

  private byte[] fetch(String key, long size, int checksum) {
    var file = new dev.mayfly.api.task.InputFile(key, size, "");
    for (int reads = 0; reads < MOST_READS; reads++) {
      try (InputStream in = source.read(file, 0, size)) {
        byte[] bytes = in.readAllBytes();
        if (bytes.length == size && checksumOf(bytes) == checksum) {
          return bytes;
        }
      } catch (BadInputException e) {
        throw new BadInputException(
            "The table's metadata file " + key + " is missing or damaged.", e);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new BadInputException(
        "The table's metadata file " + key + " is damaged: it fails its checksum.");
  }

  private static int checksumOf(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  public boolean hasWritten(String location) {
    return written.containsKey(location);
  }

  /** Reads these at once, for a commit that would read one after the other. */
  public static void readAhead(List<ManifestFile> manifests, FileIO storage) {
    manifests.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_READS, storage::newInputFile))
        .forEach(_ -> {});
  }

  /** Reads one object. */
  public interface Fetch {
    byte[] bytes() throws IOException;
  }

  /** An object's bytes, which a commit fetches only once while it has room for them. */
  public byte[] keeping(String name, Fetch fetch) {
    byte[] bytes = kept.get(name);
    if (bytes == null) {
      try {
        bytes = fetch.bytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (task != null && keptBytes.addAndGet(bytes.length) <= MOST_KEPT_BYTES) {
        kept.put(name, bytes);
      }
    }
    return bytes;
  }

  @Override
  public InputFile newInputFile(String location) {
    byte[] own = written.get(location);
    return new InMemoryInputFile(
        location, own == null ? keeping(location, () -> stored(location)) : own);
  }

  private byte[] stored(String location) {
    Matcher name = NAME.matcher(location);
    if (!name.matches()) {
      throw new BadInputException("The table names " + location + ", which Mayfly did not write.");
    }
    return read(
        keyOf(location), Long.parseLong(name.group(1)), HexFormat.fromHexDigits(name.group(2)));
  }

  @Override
  public OutputFile newOutputFile(String provisional) {
    return new NewFile(provisional, Objects.requireNonNull(task, "only a commit writes metadata"));
  }

  /** Does nothing. What the library gives up is a segment that no table names, and so is swept. */
  @Override
  public void deleteFile(String location) {}

  /** Has the name that the library proposed until it is closed. The library asks again then. */
  private final class NewFile extends PositionOutputStream implements OutputFile {
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final TaskContext writer;
    private String location;

    NewFile(String provisional, TaskContext writer) {
      this.location = provisional;
      this.writer = writer;
    }

    @Override
    public PositionOutputStream create() {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return this;
    }

    @Override
    public String location() {
      return location;
    }

    @Override
    public InputFile toInputFile() {
      return newInputFile(location);
    }

    @Override
    public long getPos() {
      return buffer.size();
    }

    @Override
    public void write(int value) {
      buffer.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      buffer.write(bytes, offset, length);
    }

    @Override
    public void close() throws IOException {
      if (hasWritten(location)) {
        return;
      }
      byte[] bytes = buffer.toByteArray();
      ObjectWriter object =
          writer.createTableFile(
              bytes.length
                  + "."
                  + HexFormat.of().toHexDigits(checksumOf(bytes))
                  + location.substring(location.lastIndexOf('.')));
      object.write(bytes);
      location = style.locationOf(object.finish(0).key());
      written.put(location, bytes);
    }
  }

  /** The size in the name of a file that Mayfly wrote. */
  static long sizeIn(String location) {
    Matcher name = NAME.matcher(location);
    return name.matches() ? Long.parseLong(name.group(1)) : 0;
  }
}
