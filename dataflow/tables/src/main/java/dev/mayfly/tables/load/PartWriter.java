package dev.mayfly.tables.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.file.BlockChecksums;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPOutputStream;

/** Stores entries as a {@link Part}. */
final class PartWriter {
  /** A part, and the segment of its index. */
  record Written(Part part, StoredObject index) {}

  private PartWriter() {}

  /** There must be some, of one bucket and in the order of their names. */
  static Written write(List<LoadedFile> files, TaskContext context) throws IOException {
    ObjectWriter names = context.createSegment("jsonl.gz");
    var checked = new BlockChecksums(names);
    List<PartIndex.Block> blocks = new ArrayList<>();
    for (int start = 0; start < files.size(); start += PartIndex.BLOCK) {
      int end = Math.min(files.size(), start + PartIndex.BLOCK);
      byte[] lines = linesOf(files.subList(start, end));
      blocks.add(
          new PartIndex.Block(
              files.get(start).name(),
              files.get(end - 1).name(),
              start,
              end,
              checked.size(),
              lines.length));
      checked.write(lines);
    }
    var storedNames = new Part.Stored(names.finish(0).key(), checked.size(), checked.checksums());

    ObjectWriter index = context.createSegment(PartIndex.EXTENSION);
    checked = new BlockChecksums(index);
    checked.write(
        new PartIndex(
                blocks,
                files.stream().mapToLong(LoadedFile::hash).toArray(),
                files.stream().mapToInt(LoadedFile::nameHash).toArray())
            .encode());
    StoredObject segment = index.finish(0);
    return new Written(
        new Part(
            files.getFirst().name(),
            files.getLast().name(),
            files.size(),
            (int) files.stream().filter(file -> file.how() == Load.How.LOADED).count(),
            storedNames,
            new Part.Stored(segment.key(), checked.size(), checked.checksums()),
            0),
        segment);
  }

  private static byte[] linesOf(List<LoadedFile> files) throws IOException {
    StringBuilder text = new StringBuilder();
    for (LoadedFile file : files) {
      text.append("{\"path\":\"");
      for (char each : file.name().toCharArray()) {
        if (each < ' ' || each == '"' || each == '\\') {
          text.append("\\u").append(HexFormat.of().toHexDigits(each));
        } else {
          text.append(each);
        }
      }
      text.append("\",\"size\":").append(file.size());
      text.append(",\"status\":\"").append(file.how().name().toLowerCase(Locale.ROOT)).append('"');
      appendTime("modified_at", file.modifiedMs(), text);
      appendTime("loaded_at", file.loadedMs(), text);
      text.append("}\n");
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.toString().getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static void appendTime(String key, long timeMs, StringBuilder text) {
    if (timeMs != 0) {
      text.append(",\"")
          .append(key)
          .append("\":\"")
          .append(Instant.ofEpochMilli(timeMs))
          .append('"');
    }
  }
}
