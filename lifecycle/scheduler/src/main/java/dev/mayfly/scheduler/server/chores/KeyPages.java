package dev.mayfly.scheduler.server.chores;

import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RangeLister;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Lists a folder in parts, since the keys of a large job would not fit the heap. */
final class KeyPages {
  private KeyPages() {}

  /** The first keys above one: at least so many, or else all. */
  static List<String> list(ObjectStore store, String prefix, String after, int wanted)
      throws IOException {
    RangeLister ranges = store.ranges().orElse(null);
    if (ranges == null) {
      // This store gives them all at once.
      return after.isEmpty()
          ? store.list(prefix).stream().map(ObjectInfo::key).toList()
          : List.of();
    }
    List<String> keys = new ArrayList<>();
    for (boolean more = true; more && keys.size() < wanted; ) {
      RangeLister.Page page =
          ranges.page(prefix, keys.isEmpty() ? after : keys.getLast(), wanted - keys.size());
      page.objects().forEach(object -> keys.add(object.key()));
      more = !page.isLast();
    }
    return keys;
  }
}
