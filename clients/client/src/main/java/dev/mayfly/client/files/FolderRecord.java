package dev.mayfly.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.UrlText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;

/** The keys that one local folder has stored under one prefix, as URL-encoded lines. */
final class FolderRecord {
  private static final String FOLDER = Layout.ROOT + "puts/";

  private final ObjectStore store;
  private final String key;

  FolderRecord(ObjectStore store, Path local, String prefix) {
    byte[] pair = (local.toAbsolutePath().normalize() + "\0" + prefix).getBytes(UTF_8);
    this.store = store;
    this.key = FOLDER + HexFormat.of().formatHex(Hashes.sha256().digest(pair));
  }

  Set<String> read() throws IOException {
    try {
      return new String(store.get(key), UTF_8).lines().map(UrlText::decode).collect(toSet());
    } catch (NoSuchObjectException first) {
      return Set.of();
    }
  }

  void write(Collection<String> keys) throws IOException {
    String lines = keys.stream().sorted().map(UrlText::encodePath).collect(joining("\n"));
    try (var replacement = new Replacement(store, FOLDER, Set.of(key))) {
      replacement.stage(key, () -> new ByteArrayInputStream(lines.getBytes(UTF_8)));
      replacement.commit();
    }
  }
}
