package dev.mayfly.storage.server.disk;

import dev.mayfly.storage.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A bucket's unfinished multipart uploads, each a folder of numbered parts. Thread-safe. */
public final class MultipartUploads {
  private static final String DESCRIPTION = "upload";

  /** As in MinIO. Nobody else ends the uploads of a client that was killed. */
  private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

  /** While writes are refused, a put that has been under way for so long is failing anyway. */
  private static final Duration IN_THE_WAY_AFTER = Duration.ofMinutes(10);

  /** The scheduler knows when these are dead, and ends them. */
  private static final String OF_JOBS = "_mayfly/jobs/";

  private final Path folder;
  private final Reserve reserve;
  private final Map<String, Upload> byId = new ConcurrentHashMap<>();

  /** A change to an upload, made while no other can be. */
  public interface Change<T> {
    T apply() throws IOException;
  }

  MultipartUploads(Path folder, Reserve reserve) throws IOException {
    this.reserve = reserve;
    this.folder = folder;
    for (Path path : Folders.recover(folder)) {
      if (Folders.recover(path).contains(path.resolve(DESCRIPTION))) {
        String id = path.getFileName().toString();
        Upload upload = new Upload(id, Description.read(path.resolve(DESCRIPTION)));
        upload.lastUsed = Files.getLastModifiedTime(path).toInstant();
        byId.put(id, upload);
      } else {
        Folders.remove(path);
      }
    }
  }

  public Upload start(String key, Map<String, String> headers) throws IOException {
    Upload upload =
        new Upload(
            UUID.randomUUID().toString(), new Description(key, 0, "", Instant.now(), headers));
    try (StagedFile staged = new StagedFile(Folders.create(upload.path), DESCRIPTION, () -> {})) {
      staged.seal(upload.description);
      staged.publish();
    }
    byId.put(upload.id, upload);
    return upload;
  }

  public @Nullable Upload find(String id) {
    return byId.get(id);
  }

  /** The uploads under a prefix, by key and then id. */
  public List<Upload> list(String prefix) {
    return byId.values().stream()
        .filter(upload -> upload.description.key().startsWith(prefix))
        .sorted(
            Comparator.comparing((Upload upload) -> upload.description.key(), Keys::compare)
                .thenComparing(Upload::id))
        .toList();
  }

  /** Ends the uploads that have had no part for long. */
  public void endAbandoned() throws IOException {
    boolean isFull = reserve.hasRefused();
    for (Upload upload : byId.values()) {
      boolean isInTheWay = isFull && !upload.description.key().startsWith(OF_JOBS);
      Instant end = upload.lastUsed.plus(isInTheWay ? IN_THE_WAY_AFTER : ABANDONED_AFTER);
      if (Instant.now().isAfter(end)) {
        upload.end();
      }
    }
  }

  /** One upload. */
  public final class Upload {
    private final String id;
    private final Description description;
    private final Path path;
    private volatile Instant lastUsed = Instant.now();

    private Upload(String id, Description description) {
      this.id = id;
      this.description = description;
      this.path = folder.resolve(id);
    }

    public String id() {
      return id;
    }

    /** The key, start time and headers of the object to be. */
    public Description description() {
      return description;
    }

    /** Makes the change and returns its result, or returns null if the upload has ended. */
    public synchronized <T> @Nullable T unlessEnded(Change<T> change) throws IOException {
      return byId.containsKey(id) ? change.apply() : null;
    }

    public StagedFile stagePart(int number) {
      lastUsed = Instant.now();
      return new StagedFile(
          path, Integer.toString(number), () -> reserve.requireRoomFor(description.key()));
    }

    /** Durably stores a staged part. Returns false if the upload has ended. */
    public boolean storePart(StagedFile staged, Description part) throws IOException {
      try {
        staged.seal(part);
      } catch (IOException e) {
        if (Files.isDirectory(path)) {
          throw e;
        }
        return false;
      }
      Change<Boolean> publish =
          () -> {
            staged.publish();
            return true;
          };
      return unlessEnded(publish) != null;
    }

    public @Nullable Description part(int number) throws IOException {
      Path file = path.resolve(Integer.toString(number));
      return Files.exists(file) ? Description.read(file) : null;
    }

    public void copyPart(int number, StagedFile target) throws IOException {
      try (OpenObject part = OpenObject.at(path.resolve(Integer.toString(number)))) {
        if (part == null) {
          throw new IOException("part " + number + " has gone from " + path);
        }
        part.checksums().require(0, part.description().size());
        target.append(part.file(), part.description().size());
      }
    }

    /** Durably removes the upload and its parts. */
    public synchronized void end() throws IOException {
      if (byId.remove(id) != null) {
        Folders.remove(path);
      }
    }
  }
}
