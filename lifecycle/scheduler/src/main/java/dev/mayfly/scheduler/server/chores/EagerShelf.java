package dev.mayfly.scheduler.server.chores;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.OutputSites;
import dev.mayfly.protocol.OutputSites.Shelf;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;

/**
 * The shelf for one look at an output path. A look asks about one folder after another, so this
 * sends the questions that it will probably ask all at once. A failure counts only if it is asked.
 */
final class EagerShelf implements Shelf, AutoCloseable {
  /** The path and the folders nearest to it, of which one nearly always decides. */
  private static final int LEVELS = 3;

  private final Shelf shelf;
  private final Map<String, Future<List<String>>> listings = new HashMap<>();
  private final Map<String, Future<List<String>>> pages = new HashMap<>();
  private final Map<String, Future<Boolean>> files = new HashMap<>();

  EagerShelf(Shelf shelf, String path) {
    this.shelf = shelf;
    if (!OutputSites.mayJoinATable(path)) {
      return;
    }
    listings.put(path + "/", Lookups.start(() -> shelf.keys(path + "/")));
    for (int end = path.length();
        end > 0 && files.size() < LEVELS;
        end = path.lastIndexOf('/', end - 1)) {
      String name = path.substring(0, end);
      if (end < path.length()) {
        pages.put(name + "/", Lookups.start(() -> shelf.someKeys(name + "/")));
      }
      files.put(name, Lookups.start(() -> shelf.has(name)));
    }
  }

  @Override
  public List<String> keys(String prefix) throws IOException {
    Future<List<String>> asked = listings.remove(prefix);
    return asked == null ? shelf.keys(prefix) : Lookups.await(asked);
  }

  @Override
  public List<String> someKeys(String prefix) throws IOException {
    Future<List<String>> asked = pages.remove(prefix);
    return asked == null ? shelf.someKeys(prefix) : Lookups.await(asked);
  }

  @Override
  public boolean has(String key) throws IOException {
    Future<Boolean> asked = files.remove(key);
    return asked == null ? shelf.has(key) : Lookups.await(asked);
  }

  @Override
  public String owner(ManifestKey version) throws IOException {
    return shelf.owner(version);
  }

  @Override
  public boolean ownsAny(String analyst, List<ManifestKey> versions) throws IOException {
    return shelf.ownsAny(analyst, versions);
  }

  @Override
  public void close() {
    listings.values().forEach(unasked -> unasked.cancel(true));
    pages.values().forEach(unasked -> unasked.cancel(true));
    files.values().forEach(unasked -> unasked.cancel(true));
  }
}
