package dev.mayfly.tables.rest;

import dev.mayfly.tables.metadata.AvroSnappy;
import dev.mayfly.tables.metadata.Draft;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** The work on a table's files that whoever sends it requests must do. */
public final class RequestFiles {
  /** In the summary of a snapshot that changes no row: why it was added. */
  public static final String WHY_EMPTY = "mayfly.empty";

  static {
    AvroSnappy.register();
  }

  /** Whole objects, by the names that metadata gives them. */
  public interface Storage {
    byte[] read(String location) throws IOException;

    void write(String location, byte[] bytes) throws IOException;
  }

  private final Storage storage;

  public RequestFiles(Storage storage) {
    this.storage = storage;
  }

  /**
   * Stores the list of manifests of a snapshot that changes no row, and returns its request.
   *
   * @param folder where the list goes, with its last slash
   */
  public SnapshotRequest emptySnapshot(LoadedTable table, String folder, String why)
      throws IOException {
    TableMetadata base = table.parsed();
    var files = new Library(storage, folder);
    var draft = new Draft(base, files);
    try {
      draft.table().newFastAppend().set(WHY_EMPTY, why).commit();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    Snapshot empty = draft.current().currentSnapshot();
    String list = empty.manifestListLocation();
    storage.write(list, Objects.requireNonNull(files.written.get(list)).toByteArray());
    return SnapshotRequest.of(base, empty, null);
  }

  /** The locations of the objects that a request needs, among those that a test picks. */
  public Set<String> neededBy(SnapshotRequest request, LoadedTable table, Predicate<String> picked)
      throws IOException {
    TableMetadata base = table.parsed();
    var files = new Library(storage, "");
    Set<String> needed = new LinkedHashSet<>(Set.of(request.manifestList()));
    try {
      for (ManifestFile manifest : request.parsedSnapshot().allManifests(files)) {
        if (picked.test(manifest.path())) {
          needed.add(manifest.path());
          try (CloseableIterable<? extends ContentFile<?>> entries =
              manifest.content() == ManifestContent.DATA
                  ? ManifestFiles.read(manifest, files, base.specsById())
                  : ManifestFiles.readDeleteManifest(manifest, files, base.specsById())) {
            entries.forEach(file -> needed.add(file.location()));
          }
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    needed.removeIf(picked.negate());
    return needed;
  }

  /**
   * Storage as Iceberg's library sees it. What that writes stays in memory, and it deletes nothing.
   */
  private static final class Library implements FileIO {
    private static final long serialVersionUID = 1;

    private final transient Storage storage;
    private final String folder;
    private final transient Map<String, InMemoryOutputFile> written = new ConcurrentHashMap<>();

    Library(Storage storage, String folder) {
      this.storage = storage;
      this.folder = folder;
    }

    @Override
    public InputFile newInputFile(String location) {
      InMemoryOutputFile own = written.get(location);
      try {
        return own == null
            ? new InMemoryInputFile(location, storage.read(location))
            : own.toInputFile();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public OutputFile newOutputFile(String name) {
      return written.computeIfAbsent(folder + name, location -> new InMemoryOutputFile(location));
    }

    @Override
    public void deleteFile(String location) {}
  }
}
