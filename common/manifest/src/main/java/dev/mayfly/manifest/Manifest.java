package dev.mayfly.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.mayfly.protocol.ManifestKey;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One published version of an output path. Equal manifests have equal bytes, so every leader that
 * publishes a sealed job writes the same object.
 *
 * @param formatVersion {@link #FORMAT_VERSION}
 * @param owner the analyst who submitted the job
 * @param sealedAt Unix milliseconds
 * @param format of the data files, such as {@code csv}
 * @param files in the order of the job's output
 * @param badRecordCount how many records of its input the job set aside
 * @param badRecords some of those, by file and offset
 * @param badRecordFiles gzipped JSON Lines with all of them
 */
@JsonPropertyOrder({
  "formatVersion",
  "path",
  "version",
  "job",
  "owner",
  "sealedAt",
  "format",
  "columns",
  "files",
  "badRecordCount",
  "badRecords",
  "badRecordFiles"
})
public record Manifest(
    int formatVersion,
    String path,
    long version,
    String job,
    String owner,
    long sealedAt,
    String format,
    List<Column> columns,
    List<DataFile> files,
    @JsonInclude(Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) long badRecordCount,
    @JsonInclude(Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) List<BadRecord> badRecords,
    @JsonInclude(Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<DataFile> badRecordFiles) {

  /** The one format that this build reads and writes. */
  public static final int FORMAT_VERSION = 1;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** A column of the output. */
  @JsonPropertyOrder({"name", "type"})
  public record Column(String name, String type) {}

  /**
   * One data file.
   *
   * @param key from the root of the bucket
   * @param crc32c of the whole file, unsigned, as {@link java.util.zip.CRC32C#getValue} gives it
   * @param blocks the same for each MiB of the file and for what is left, so that a range can be
   *     checked. Empty if the file is no longer than one.
   */
  @JsonPropertyOrder({"key", "size", "rows", "crc32c", "blocks"})
  public record DataFile(String key, long size, long rows, long crc32c, List<Long> blocks) {
    public DataFile {
      blocks = List.copyOf(blocks);
    }

    /** A file of one block. */
    public DataFile(String key, long size, long rows, long crc32c) {
      this(key, size, rows, crc32c, List.of());
    }
  }

  /**
   * A record of the job's input that was left out.
   *
   * @param line counted from 1, or 0 if unknown
   * @param offset in the file's text, after any decompression
   */
  @JsonPropertyOrder({"file", "line", "offset", "problem"})
  public record BadRecord(String file, long line, long offset, String problem) {}

  public Manifest {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException("this build has no manifest format " + formatVersion);
    }
    columns = List.copyOf(columns);
    files = List.copyOf(files);
    badRecords = List.copyOf(badRecords);
    badRecordFiles = List.copyOf(badRecordFiles);
  }

  /** The manifest of a job that set nothing aside. */
  public Manifest(
      int formatVersion,
      String path,
      long version,
      String job,
      String owner,
      long sealedAt,
      String format,
      List<Column> columns,
      List<DataFile> files) {
    this(
        formatVersion,
        path,
        version,
        job,
        owner,
        sealedAt,
        format,
        columns,
        files,
        0,
        List.of(),
        List.of());
  }

  /** Every object that it names, all of which live as long as it does. */
  public List<DataFile> objects() {
    return Stream.concat(files.stream(), badRecordFiles.stream()).toList();
  }

  /** What whoever gets these rows must be told, if its job set any records aside. */
  public Optional<String> badRecordNotice() {
    return badRecordCount == 0
        ? Optional.empty()
        : Optional.of(
            "job %s set aside %d bad record%s"
                .formatted(job, badRecordCount, badRecordCount == 1 ? "" : "s"));
  }

  /** The list of bad records, as if that were the output. */
  public Manifest ofBadRecords() throws IOException {
    if (badRecordCount > 0 && badRecordFiles.isEmpty()) {
      throw new IOException(key() + " is from Mayfly 0.2.0, and lists every bad record itself");
    }
    List<Column> listed =
        List.of(
            new Column("file", "VARCHAR"),
            new Column("line", "BIGINT"),
            new Column("offset", "BIGINT"),
            new Column("problem", "VARCHAR"));
    return new Manifest(
        formatVersion, path, version, job, owner, sealedAt, "jsonl.gz", listed, badRecordFiles);
  }

  /** Where this manifest is stored. */
  public ManifestKey key() {
    return new ManifestKey(path, version, job);
  }

  /** The rows of all its files. */
  public long rows() {
    return files.stream().mapToLong(DataFile::rows).sum();
  }

  /** The size of all its files. */
  public long bytes() {
    return files.stream().mapToLong(DataFile::size).sum();
  }

  /** The stored form. */
  public byte[] toBytes() {
    return JSON.writeValueAsBytes(this);
  }

  /**
   * Reads the stored form.
   *
   * @param name what to call the bytes in an error
   */
  public static Manifest parse(String name, byte[] bytes) throws NotAManifestException {
    try {
      JsonNode tree = JSON.readTree(bytes);
      JsonNode format = tree.path("formatVersion");
      if (!format.isInt()) {
        throw NotAManifestException.damage(name + " is not a manifest: it has no formatVersion");
      }
      if (format.intValue() != FORMAT_VERSION) {
        throw new NotAManifestException(
            "%s has manifest format %d, and this build reads only format %d"
                .formatted(name, format.intValue(), FORMAT_VERSION));
      }
      return JSON.treeToValue(tree, Manifest.class);
    } catch (JacksonException e) {
      throw NotAManifestException.damage(name + " is not a manifest: " + e.getOriginalMessage());
    }
  }

  /** The same result under another version, as it is published again after a loss. */
  public Manifest asVersion(long other) {
    return new Manifest(
        formatVersion,
        path,
        other,
        job,
        owner,
        sealedAt,
        format,
        columns,
        files,
        badRecordCount,
        badRecords,
        badRecordFiles);
  }
}
