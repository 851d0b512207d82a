package dev.mayfly.client.files;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.bucket.ClusterBucket;
import dev.mayfly.client.put.PutCommit;
import dev.mayfly.client.put.PutScope;
import dev.mayfly.client.put.PutTurn;
import dev.mayfly.client.put.UnseenUploads;
import dev.mayfly.storage.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Copies local files into storage. */
public final class Uploads {
  private static final long SMALL_FILE_BYTES = 4 << 20;

  private Uploads() {}

  /** One stored file. */
  public record Uploaded(String key, long size) {}

  /** What becomes of stored files that a folder does not have. */
  public enum Others {
    /** They stay, but the put is refused if an earlier put of the same folder stored any. */
    ASK,
    KEEP,
    DELETE
  }

  /**
   * What a put did.
   *
   * @param kept the keys under a folder's prefix that the folder does not have
   */
  public record Result(List<Uploaded> stored, List<String> deleted, List<String> kept) {}

  /** Stores a file as {@code PREFIX/NAME}, or a folder's contents under {@code PREFIX/}. */
  public static List<Uploaded> put(ObjectStore store, Path local, String prefix)
      throws IOException {
    return put(store, local, prefix, Others.ASK).stored();
  }

  /**
   * Sends every file before any appears. A failure or an interrupt until then changes nothing, and
   * an interrupt after that waits for the rest. Queries are refused the files while they appear,
   * and after a failure then, until a later put has stored or replaced them all. Puts of
   * overlapping keys take turns, and one fails if a put that began later has gone first.
   */
  public static Result put(ObjectStore store, Path local, String prefix, Others others)
      throws IOException {
    if (!Files.exists(local)) {
      throw new NoSuchFileException(local.toString());
    }
    if (prefix.contains("://")) {
      throw new IllegalArgumentException(
          "'"
              + prefix
              + "' is a URL; name a folder in the cluster's own bucket, such as logs/day1");
    }
    String folder = (prefix + "/").replaceAll("/+", "/").replaceFirst("^/", "");
    boolean single = !Files.isDirectory(local);
    if (single && others == Others.DELETE) {
      throw new IllegalArgumentException("only a folder can replace what a prefix holds");
    }
    Map<String, Path> files = new LinkedHashMap<>();
    for (Path file : single ? List.of(local) : contents(local)) {
      files.put(FileNames.key(folder, local, file), file);
    }
    return put(store, new PutScope(local, !single, folder, files.keySet(), others), files);
  }

  private static Result put(ObjectStore store, PutScope change, Map<String, Path> files)
      throws IOException {
    PutTurn turn =
        PutTurn.begin(
            ClusterBucket.refereeOf(store), change.prefix(), change.keys(), change.replaces());
    UnseenUploads replacement = new UnseenUploads(store);
    AtomicBoolean finished = new AtomicBoolean();
    // An upload that can't be aborted may yet complete, so the log must go on knowing of the put.
    Closeable end =
        () -> {
          replacement.close();
          if (!finished.get()) {
            turn.release();
          }
        };
    try (LocalFiles sources = new LocalFiles();
        end) {
      List<Uploaded> stored =
          turn.whileSending(
              () -> {
                // This only spares the user a long upload that would be refused.
                var _ = change.survey(store, List.of());
                return Parallel.map(
                    List.copyOf(files.entrySet()),
                    width(files.values()),
                    file ->
                        new Uploaded(
                            file.getKey(),
                            replacement.stage(file.getKey(), sources.contentOf(file.getValue()))));
              });
      List<String> outputs = turn.hold().outputs();
      PutScope.Survey done =
          Parallel.uninterrupted(
              () -> new PutCommit(store, change, turn, replacement).run(outputs));
      finished.set(true);
      return new Result(stored, done.deleted(), done.kept());
    }
  }

  /** A large file holds a part in memory, so few of those go at once. */
  private static int width(Collection<Path> files) {
    boolean small = files.stream().allMatch(file -> file.toFile().length() <= SMALL_FILE_BYTES);
    return small ? UnseenUploads.SMALL_TRANSFERS : Parallel.TRANSFERS;
  }

  private static List<Path> contents(Path folder) throws IOException {
    List<Path> files;
    try (Stream<Path> tree = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      // A broken link stays in, so that it fails the upload rather than going missing from it.
      files = tree.filter(path -> Files.isRegularFile(path) || !Files.exists(path)).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (files.isEmpty()) {
      throw new IOException(folder + " holds no files");
    }
    return files.stream().sorted().toList();
  }
}
