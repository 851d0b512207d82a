package dev.mayfly.formats.parquet;

import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.Hits;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the chunks of one file for a lookup. The columns that no condition reads are fetched only
 * for the row groups in which they are read. Each such group waits for a request of its own, so if
 * that turns out to be frequent, the scan goes back to fetching everything ahead.
 */
final class LateColumns {
  /** A column that takes this much for each row has so many values that few rows have any one. */
  private static final int LEAST_BYTES_PER_SOUGHT_ROW = 2;

  private final Chunks chunks;
  private final Hits hits;
  private final BitSet late;
  private final List<List<Pages>> groups;

  /** By group, the streams of its late leaves, once they are queued. */
  private final Map<Integer, List<InputStream>> queued = new HashMap<>();

  /** Takes the pages of each group's leaves, and the numbers of the leaves that are late. */
  LateColumns(Chunks chunks, Hits hits, BitSet late, List<List<Pages>> groups) {
    this.chunks = chunks;
    this.hits = hits;
    this.late = late;
    this.groups = groups;
  }

  /** The numbers of the columns that are worth fetching late, which is usually none. */
  static BitSet choose(
      List<@Nullable FieldReader> columns, TableFormat format, List<List<Pages>> groups) {
    BitSet sought = new BitSet();
    BitSet late = new BitSet();
    for (int index = 0; index < columns.size(); index++) {
      String name = format.declared().name(format.needed()[index]);
      FieldReader column = columns.get(index);
      if (column == null || column.leaves().isEmpty()) {
        continue;
      }
      if (!format.filter().reads(name)) {
        late.set(index);
      } else if (column instanceof ColumnReader) {
        sought.set(index, format.filter().seeks(name));
      } else {
        // Only flat columns can undo the batch in which a row turns out to need the late ones.
        return new BitSet();
      }
    }
    return !sought.isEmpty()
            && areWorthIt(leavesOf(sought, columns), leavesOf(late, columns), groups)
        ? late
        : new BitSet();
  }

  /** The numbers of some columns' leaves among those of all. */
  static BitSet leavesOf(BitSet chosen, List<@Nullable FieldReader> columns) {
    BitSet leaves = new BitSet();
    for (int index = 0, first = 0; index < columns.size(); index++) {
      FieldReader column = columns.get(index);
      int end = first + (column == null ? 0 : column.leaves().size());
      leaves.set(first, end, chosen.get(index));
      first = end;
    }
    return leaves;
  }

  /**
   * Whether some sought leaf is likely to match few rows, and the late ones are most of the bytes.
   */
  private static boolean areWorthIt(BitSet sought, BitSet late, List<List<Pages>> groups) {
    long lateBytes = 0;
    long allBytes = 0;
    for (List<Pages> group : groups) {
      if (sought.stream().mapToObj(group::get).noneMatch(LateColumns::hasManyValues)) {
        return false;
      }
      lateBytes += late.stream().mapToLong(leaf -> group.get(leaf).bytes()).sum();
      allBytes += group.stream().mapToLong(Pages::bytes).sum();
    }
    return 2 * lateBytes > allBytes;
  }

  private static boolean hasManyValues(Pages pages) {
    return pages.bytes() >= LEAST_BYTES_PER_SOUGHT_ROW * (pages.end() - pages.first());
  }

  /** As {@link Chunks#open}. */
  List<List<InputStream>> open() throws IOException {
    for (List<Pages> group : groups) {
      chunks.check(group);
    }
    List<List<InputStream>> all = new ArrayList<>();
    for (List<InputStream> early : chunks.open(pagesOf(false, 0, groups.size()))) {
      List<InputStream> streams = new ArrayList<>(early);
      late.stream()
          .forEach(leaf -> streams.add(leaf, new Late(all.size(), streams.size() - early.size())));
      all.add(streams);
    }
    return all;
  }

  private List<List<Pages>> pagesOf(boolean ofLate, int from, int to) {
    return groups.subList(from, to).stream()
        .map(
            group ->
                IntStream.range(0, group.size())
                    .filter(leaf -> late.get(leaf) == ofLate)
                    .mapToObj(group::get)
                    .toList())
        .toList();
  }

  private List<InputStream> streamsOf(int group) throws IOException {
    if (!queued.containsKey(group)) {
      hits.countHit();
      int next = group;
      for (List<InputStream> streams :
          chunks.open(pagesOf(true, group, hits.areFrequent() ? groups.size() : group + 1))) {
        queued.put(next++, streams);
      }
    }
    return Objects.requireNonNull(queued.get(group));
  }

  /** One late chunk. Its first read queues all those of its group. */
  private final class Late extends InputStream {
    private final int group;
    private final int place;

    Late(int group, int place) {
      this.group = group;
      this.place = place;
    }

    @Override
    public int read() throws IOException {
      return streamsOf(group).get(place).read();
    }

    @Override
    public int read(byte[] into, int at, int length) throws IOException {
      return streamsOf(group).get(place).read(into, at, length);
    }

    @Override
    public void close() throws IOException {
      if (queued.containsKey(group)) {
        streamsOf(group).get(place).close();
      } else if (place == 0) {
        hits.countMiss();
      }
    }
  }
}
