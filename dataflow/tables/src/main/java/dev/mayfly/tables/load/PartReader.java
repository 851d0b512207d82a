package dev.mayfly.tables.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.iceberg.util.JsonUtil;

/** Reads the parts of a record, for one load or one commit. Thread-safe. */
final class PartReader {
  /** For requests that fetch little, and so only wait. */
  static final int SMALL_REQUESTS = 128;

  private static final int INDEXES_AT_ONCE = 32;

  /** A part, with its index. */
  record Opened(Part part, PartIndex index) {}

  private final FileSource source;
  private final Map<Part, PartIndex> kept = new ConcurrentHashMap<>();

  /** A load goes through the indexes twice. Those that don't fit are fetched again. */
  private final AtomicLong room = new AtomicLong(Runtime.getRuntime().maxMemory() / 5);

  PartReader(FileSource source) {
    this.source = source;
  }

  /** Gives each in order, on this thread, while the next are being fetched. */
  void forEach(List<Part> parts, Consumer<Opened> action) throws IOException {
    try {
      parts.stream()
          .gather(Gatherers.mapConcurrent(INDEXES_AT_ONCE, part -> new Opened(part, indexOf(part))))
          .forEachOrdered(action);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private PartIndex indexOf(Part part) {
    PartIndex index = kept.get(part);
    if (index == null) {
      try (InputStream in = source.read(part.index().inFolder(""), 0, part.index().size())) {
        index = PartIndex.decode(in.readAllBytes());
      } catch (BadInputException e) {
        throw damaged(part.index(), e);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (room.addAndGet(-part.index().size()) >= 0) {
        kept.put(part, index);
      }
    }
    return index;
  }

  /** The names in one block. */
  List<String> names(Part part, PartIndex.Block block) throws IOException {
    // Gzip's own checksum serves, where the object's would need a whole MiB.
    var unchecked = new InputFile(part.names().key(), part.names().size(), "");
    return lines(part, unchecked, block.offset(), block.length()).stream()
        .map(line -> line.required("path").asText())
        .toList();
  }

  /** All of a part's entries, each with its time. */
  List<LoadedFile> entries(Part part) throws IOException {
    long[] hashes = indexOf(part).hashes();
    List<LoadedFile> files = new ArrayList<>();
    for (JsonNode line : lines(part, part.names().inFolder(""), 0, part.names().size())) {
      files.add(
          new LoadedFile(
              line.required("path").asText(),
              line.required("size").asLong(),
              timeIn(line, "modified_at", 0),
              Load.How.valueOf(line.required("status").asText().toUpperCase(Locale.ROOT)),
              timeIn(line, "loaded_at", part.loadedMs()),
              hashes[files.size()]));
    }
    return files;
  }

  private static long timeIn(JsonNode line, String key, long otherwise) {
    return line.has(key) ? Instant.parse(line.get(key).asText()).toEpochMilli() : otherwise;
  }

  private List<JsonNode> lines(Part part, InputFile names, long offset, long length)
      throws IOException {
    byte[] text;
    try (InputStream in = source.read(names, offset, length)) {
      text = new GZIPInputStream(new ByteArrayInputStream(in.readAllBytes())).readAllBytes();
    } catch (BadInputException | ZipException | EOFException e) {
      throw damaged(part.names(), e);
    }
    return JsonUtil.mapper().readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
  }

  private static BadInputException damaged(Part.Stored object, Exception cause) {
    return new BadInputException(
        "The table's record of loaded files can't be read, since "
            + object.key()
            + " is missing or damaged.",
        cause);
  }
}
