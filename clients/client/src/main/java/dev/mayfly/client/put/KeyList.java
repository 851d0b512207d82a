package dev.mayfly.client.put;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.signing.UrlText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;

/** An object in which {@code put} notes keys, as URL-encoded lines. */
record KeyList(ObjectStore store, String key) {
  static final String FOLDER = Layout.ROOT + "puts/";

  /** The keys that one local folder has stored under one prefix. */
  static KeyList storedFrom(ObjectStore store, Path local, String prefix) {
    byte[] pair = (local.toAbsolutePath().normalize() + "\0" + prefix).getBytes(UTF_8);
    return new KeyList(store, FOLDER + HexFormat.of().formatHex(Hashes.sha256().digest(pair)));
  }

  Set<String> read() throws IOException {
    try {
      return new String(store.get(key), UTF_8).lines().map(UrlText::decode).collect(toSet());
    } catch (NoSuchObjectException first) {
      return Set.of();
    }
  }

  static byte[] encode(Collection<String> keys) {
    return keys.stream().sorted().map(UrlText::encodePath).collect(joining("\n")).getBytes(UTF_8);
  }

  void write(Collection<String> keys) throws IOException {
    store.abortUploads(FOLDER, key::equals);
    try (var replacement = new UnseenUploads(store)) {
      replacement.stage(key, () -> new ByteArrayInputStream(encode(keys)));
      replacement.commit(new UnseenUploads.Guard() {});
    }
  }
}
