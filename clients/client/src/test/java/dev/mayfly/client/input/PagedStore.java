package dev.mayfly.client.input;

import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** A store in memory that lists in pages, and counts the objects that it has listed. */
final class PagedStore extends ForwardingStore implements RangeLister {
  final AtomicLong listed = new AtomicLong();

  /** The most objects in any one range that it was asked for. */
  final AtomicLong longestRange = new AtomicLong();

  PagedStore() {
    super(new MemoryStore());
  }

  @Override
  public Optional<RangeLister> ranges() {
    return Optional.of(this);
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return counted(behind.list(prefix));
  }

  @Override
  public Page page(String prefix, String after, int wanted) throws IOException {
    List<ObjectInfo> rest = within(behind.list(prefix), new Range(after, null));
    return new Page(counted(rest.subList(0, Math.min(wanted, rest.size()))), rest.size() <= wanted);
  }

  @Override
  public Optional<List<ObjectInfo>> atMost(int most, String prefix, List<Range> ranges)
      throws IOException {
    List<ObjectInfo> all = behind.list(prefix);
    ranges.forEach(range -> longestRange.accumulateAndGet(within(all, range).size(), Math::max));
    return Optional.of(
            counted(ranges.stream().flatMap(range -> within(all, range).stream()).toList()))
        .filter(found -> found.size() <= most);
  }

  @Override
  public List<String> firstNames(String prefix) throws IOException {
    return behind.list(prefix).stream()
        .map(ObjectInfo::key)
        .map(
            key ->
                key.indexOf('/', prefix.length()) < 0
                    ? key
                    : key.substring(0, key.indexOf('/', prefix.length()) + 1))
        .distinct()
        .toList();
  }

  private List<ObjectInfo> counted(List<ObjectInfo> objects) {
    listed.addAndGet(objects.size());
    return objects;
  }

  private static List<ObjectInfo> within(List<ObjectInfo> all, Range range) {
    String last = range.last();
    return all.subList(above(all, range.after()), last == null ? all.size() : above(all, last));
  }

  private static int above(List<ObjectInfo> all, String key) {
    Comparator<ObjectInfo> order = Comparator.comparing(ObjectInfo::key, Keys::compare);
    return Math.abs(Collections.binarySearch(all, new ObjectInfo(key, 0, ""), order) + 1);
  }
}
