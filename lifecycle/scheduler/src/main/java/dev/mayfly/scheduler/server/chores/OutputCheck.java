package dev.mayfly.scheduler.server.chores;

import static dev.mayfly.scheduler.server.chores.Lookups.inParallel;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.mayfly.manifest.Checksums;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out what storage holds of a job's output. Thread-safe. */
public final class OutputCheck {
  /** Output within these limits is quick to read, which finds damage that storage has missed. */
  private static final long WORTH_READING_BYTES = 16 << 20;

  private static final int WORTH_READING_FILES = 64;

  /** Fewer neighbours than this are cheaper to ask about one by one than to list. */
  private static final int WORTH_LISTING = 16;

  /**
   * An attempt's folder starts with its token, and a stage's tokens lie close together. Dropping
   * two digits gives a prefix for a hundred attempts: about one page, without the earlier stages.
   */
  private static final Pattern NEIGHBOURHOOD = Pattern.compile("(.*/\\d+)\\d\\d-[^/]*/[^/]*");

  private final ObjectStore store;

  public OutputCheck(ObjectStore store) {
    this.store = store;
  }

  /**
   * Returns the keys of files that are missing or damaged. A few small files are simply read. Of
   * more, a listing can clear a file by its size and ETag. Only asking for a file by name can
   * condemn it, since that makes its task run again.
   */
  List<String> lost(List<ObjectRef> files) throws IOException {
    boolean small =
        files.size() <= WORTH_READING_FILES
            && files.stream().mapToLong(ObjectRef::getSize).sum() <= WORTH_READING_BYTES;
    List<ObjectRef> lost = small ? failing(files, this::readsWhole) : lostOfMany(files);
    return lost.stream().map(ObjectRef::getKey).sorted().toList();
  }

  /** Like {@link #lost}, but it reads a file only if its size or its ETag gives cause. */
  List<String> missing(List<ObjectRef> files) throws IOException {
    return notAsListed(files).stream().map(ObjectRef::getKey).sorted().toList();
  }

  private List<ObjectRef> lostOfMany(List<ObjectRef> files) throws IOException {
    Future<List<ObjectRef>> rotten = Lookups.start(() -> rotten(files));
    try {
      List<ObjectRef> lost = notAsListed(files);
      return lost.isEmpty() ? Lookups.await(rotten) : lost;
    } finally {
      rotten.cancel(true);
    }
  }

  private List<ObjectRef> notAsListed(List<ObjectRef> files) throws IOException {
    Map<String, List<ObjectRef>> neighbourhoods =
        files.stream().collect(groupingBy(OutputCheck::neighbourhood, HashMap::new, toList()));
    // Files with few neighbours are asked for by name while the others are listed.
    List<ObjectRef> apart = new ArrayList<>();
    neighbourhoods.values().stream().filter(OutputCheck::isFew).forEach(apart::addAll);
    neighbourhoods.values().removeIf(OutputCheck::isFew);
    Future<List<ObjectRef>> asked = Lookups.start(() -> failing(apart, this::isWhole));
    try {
      List<ObjectRef> doubtful =
          inParallel(neighbourhoods.entrySet(), each -> unlisted(each.getKey(), each.getValue()));
      return Stream.concat(failing(doubtful, this::isWhole).stream(), Lookups.await(asked).stream())
          .toList();
    } finally {
      asked.cancel(true);
    }
  }

  private static boolean isFew(List<ObjectRef> neighbours) {
    return neighbours.size() < WORTH_LISTING;
  }

  private interface Test {
    boolean passes(ObjectRef file) throws IOException;
  }

  private static List<ObjectRef> failing(List<ObjectRef> files, Test test) throws IOException {
    return inParallel(files, file -> test.passes(file) ? List.of() : List.of(file));
  }

  /**
   * An ETag tells what was written, and not what the disk holds now. One file shows whether this
   * store's disks can be checked. One whose disks can't be guards its own bytes. A few large files
   * don't wait for that answer.
   */
  private List<ObjectRef> rotten(List<ObjectRef> files) throws IOException {
    ObjectRef smallest = Collections.min(files, Comparator.comparingLong(ObjectRef::getSize));
    if (files.size() > WORTH_READING_FILES && onDisk(smallest).isEmpty()) {
      return List.of();
    }
    return failing(
        files,
        file ->
            onDisk(file).stream()
                .allMatch(found -> found == Integer.toUnsignedLong(file.getCrc32C())));
  }

  private OptionalLong onDisk(ObjectRef file) throws IOException {
    return store.checksumOnDisk(file.getKey(), file.getSize());
  }

  private static String neighbourhood(ObjectRef file) {
    Matcher matcher = NEIGHBOURHOOD.matcher(file.getKey());
    return matcher.matches() ? matcher.group(1) : file.getKey();
  }

  private List<ObjectRef> unlisted(String prefix, List<ObjectRef> files) throws IOException {
    Map<String, ObjectInfo> listed =
        store.list(prefix).stream().collect(toMap(ObjectInfo::key, object -> object));
    return files.stream().filter(file -> !looksWhole(file, listed.get(file.getKey()))).toList();
  }

  private static boolean looksWhole(ObjectRef file, @Nullable ObjectInfo stored) {
    return stored != null
        && stored.size() == file.getSize()
        && (file.getEtag().isEmpty() || file.getEtag().equals(stored.etag()));
  }

  /** Some stores give a repeat of a write a new ETag, so only the checksum proves damage. */
  private boolean isWhole(ObjectRef file) throws IOException {
    Optional<ObjectInfo> stored = withItsSize(file);
    return stored.isPresent() && (looksWhole(file, stored.get()) || hasItsChecksum(file));
  }

  /** The ETag that it was written with vouches for its size, so one request is enough as a rule. */
  private boolean readsWhole(ObjectRef file) throws IOException {
    if (file.getEtag().isEmpty()) {
      return withItsSize(file).isPresent() && hasItsChecksum(file);
    }
    try {
      return Checksums.of(store.readUnchecked(file.getKey(), 0, file.getSize(), file.getEtag()))
          == Integer.toUnsignedLong(file.getCrc32C());
    } catch (NoSuchObjectException missing) {
      return false;
    } catch (ObjectChangedException writtenAgain) {
      return hasItsChecksum(file) && withItsSize(file).isPresent();
    } catch (IOException unexplained) {
      // Only the question by name tells a damaged object from a failing store.
      return withItsSize(file).isPresent() && hasItsChecksum(file);
    }
  }

  private Optional<ObjectInfo> withItsSize(ObjectRef file) throws IOException {
    try {
      return store.head(file.getKey()).filter(stored -> stored.size() == file.getSize());
    } catch (DamagedObjectException e) {
      return Optional.empty();
    }
  }

  private boolean hasItsChecksum(ObjectRef file) throws IOException {
    return Checksums.match(
        store, file.getKey(), file.getSize(), Integer.toUnsignedLong(file.getCrc32C()));
  }
}
