package dev.mayfly.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.chaos.history.Rows;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads output as docs/reference/outputs.md tells an outside program to, without the product's own
 * manifest code. Thread-safe.
 */
final class Reader {
  private final ObjectStore store;
  private final Recorder history;
  private final Set<String> seen = ConcurrentHashMap.newKeySet();

  private record Contents(List<String> keys, List<String> rows) {}

  private static final class Differs extends IOException {
    private static final long serialVersionUID = 1;

    Differs(String message) {
      super(message);
    }
  }

  Reader(ObjectStore store, Recorder history) {
    this.store = store;
    this.history = history;
  }

  /** Lists a path, and reads what is new there, or everything {@code again}. */
  void look(String path, boolean again) throws IOException {
    long sent = history.now();
    List<String> keys = keysUnder(path + "/");
    history.add(new Event.Listed(history.since(sent), path, keys));
    for (String key : keys) {
      if (seen.add(key) || again) {
        history.add(read(key));
      }
    }
  }

  List<String> keysUnder(String prefix) throws IOException {
    return store.list(prefix).stream().map(ObjectInfo::key).toList();
  }

  /** What remains of a prune at a path, and of the data of these jobs, which it was to delete. */
  List<String> unpruned(String path, Collection<String> jobs, SchedulerApi api) throws IOException {
    List<String> left = new ArrayList<>(keysUnder(Layout.ROOT + "pruning/" + path + "/"));
    for (String job : jobs) {
      // Other attempts' files are the sweep's to delete, and it may not have come yet.
      if (api.status(job).counts().grants() == 1) {
        keysUnder(Layout.jobFolder(job)).stream()
            .filter(key -> key.endsWith(".csv"))
            .forEach(left::add);
      }
    }
    return left;
  }

  Event read(String key) throws IOException {
    long sent = history.now();
    try {
      byte[] manifest = store.get(key);
      JsonNode tree = JsonMapper.shared().readTree(manifest);
      Contents data = contents(tree.required("files"));
      Contents bad = contents(tree.path("badRecordFiles"));
      if (bad.rows().size() != tree.path("badRecordCount").asLong(0)) {
        throw new Differs("the lists of bad records differ from their count");
      }
      String hash = HexFormat.of().formatHex(Hashes.sha256().digest(manifest));
      List<String> places =
          bad.rows().stream()
              .map(JsonMapper.shared()::readTree)
              .map(
                  row ->
                      row.required("file").asString().replaceFirst(".*/", "")
                          + ":"
                          + row.required("line"))
              .toList();
      return new Event.Read(
          history.since(sent),
          key,
          hash,
          data.keys(),
          Rows.of(data.rows()),
          bad.keys(),
          Rows.of(places));
    } catch (NoSuchObjectException | JacksonException | Differs e) {
      return new Event.Unreadable(history.since(sent), key, e.toString());
    }
  }

  private Contents contents(JsonNode files) throws IOException {
    Contents all = new Contents(new ArrayList<>(), new ArrayList<>());
    for (JsonNode file : files) {
      String key = file.required("key").asString();
      byte[] bytes = store.get(key);
      CRC32C crc = new CRC32C();
      crc.update(bytes);
      if (bytes.length != file.required("size").asLong()
          || crc.getValue() != file.required("crc32c").asLong()) {
        throw new Differs("a file differs from " + file);
      }
      byte[] text =
          key.endsWith(".gz")
              ? new GZIPInputStream(new ByteArrayInputStream(bytes)).readAllBytes()
              : bytes;
      List<String> lines = new String(text, UTF_8).lines().toList();
      if (lines.size() != file.required("rows").asLong()) {
        throw new Differs("a file has other rows than " + file);
      }
      all.keys().add(key);
      all.rows().addAll(lines);
    }
    return all;
  }
}
