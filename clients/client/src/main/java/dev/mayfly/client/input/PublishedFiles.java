package dev.mayfly.client.input;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.Parallel;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Pins the data files that manifests name. */
final class PublishedFiles {
  private record Named(Manifest manifest, Optional<Schema> columns, Manifest.DataFile file) {}

  private PublishedFiles() {}

  static List<InputFile> pin(ObjectStore store, List<Manifest> versions) throws IOException {
    List<Named> named = new ArrayList<>();
    for (Manifest manifest : versions) {
      Optional<Schema> columns = columnsOf(manifest);
      manifest.files().forEach(file -> named.add(new Named(manifest, columns, file)));
    }
    return Parallel.map(named, Resolver.SMALL_REQUESTS, each -> pin(store, each));
  }

  private static InputFile pin(ObjectStore store, Named named) throws IOException {
    Manifest.DataFile file = named.file();
    ObjectInfo object =
        store
            .head(file.key())
            .filter(found -> found.size() == file.size())
            .orElseThrow(
                () ->
                    new BadInputException(
                        "%s names %s, which is missing or has changed"
                            .formatted(named.manifest().key(), file.key())));
    return new InputFile(
        object.key(),
        object.size(),
        object.etag(),
        checksums(file),
        named.manifest().path(),
        named.columns().map(known -> new InputFile.Contents(known, file.rows())).orElse(null));
  }

  /** A job that writes its own files may give no columns, or types of its own. */
  private static Optional<Schema> columnsOf(Manifest manifest) {
    boolean known =
        Arrays.stream(OutputFormat.values())
            .anyMatch(format -> format.extension().equals(manifest.format()));
    try {
      return known && !manifest.columns().isEmpty()
          ? Optional.of(
              new Schema(
                  manifest.columns().stream()
                      .map(column -> new Schema.Column(column.name(), Type.parse(column.type())))
                      .toList()))
          : Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private static List<Integer> checksums(Manifest.DataFile file) {
    List<Long> blocks = file.blocks().isEmpty() ? List.of(file.crc32c()) : file.blocks();
    if (blocks.size() != Math.max(1, Math.ceilDiv(file.size(), InputFile.BLOCK_BYTES))) {
      throw new BadInputException("the manifest lacks a checksum for each MiB of " + file.key());
    }
    return blocks.stream().map(Long::intValue).toList();
  }
}
