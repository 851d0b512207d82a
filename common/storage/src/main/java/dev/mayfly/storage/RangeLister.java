package dev.mayfly.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Lists parts of a prefix, on a store of which every single page can be believed. */
public interface RangeLister {
  /** The keys above {@code after}, and up to {@code last} if there is one. */
  record Range(String after, @Nullable String last) {}

  /** Objects that follow one another. It is empty only if it is the last. */
  record Page(List<ObjectInfo> objects, boolean isLast) {}

  /** The next objects above a key. The store decides how many, but is asked for no more. */
  Page page(String prefix, String after, int wanted) throws IOException;

  /** All objects in ranges that don't overlap, in key order, or nothing if there are too many. */
  Optional<List<ObjectInfo>> atMost(int most, String prefix, List<Range> ranges) throws IOException;

  /**
   * The first keys and folders directly in a folder, in order. A folder's name ends with a slash.
   * It stops once a page has only files, so it may not be all of them.
   */
  List<String> firstNames(String prefix) throws IOException;
}
