package dev.mayfly.tables.load;

import dev.mayfly.formats.listing.SideBySide;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Looks for files in a record by their names. It reads names only where their hashes agree. */
final class NameSearch {
  /** What the record has under a name. */
  enum Found {
    SAME,
    OTHER_BYTES
  }

  private record Doubt(Part part, PartIndex.Block block, List<String> names) {}

  private final List<LoadedFile> files;
  private final PartReader reader;
  private final NameRanges ranges;

  /** Each has a file's hash of its name, and then its place. They are sorted. */
  private final long[] byHash;

  private final Map<String, Found> found = new HashMap<>();
  private final List<Doubt> doubts = new ArrayList<>();

  /** For files of one bucket, in the order of their names. */
  NameSearch(List<LoadedFile> files, PartReader reader) {
    this.files = files;
    this.reader = reader;
    List<String> names = files.stream().map(LoadedFile::name).toList();
    ranges = new NameRanges(names, names);
    byHash =
        IntStream.range(0, files.size())
            .mapToLong(at -> (long) files.get(at).nameHash() << Integer.SIZE | at)
            .sorted()
            .toArray();
  }

  /** The names that some parts have. */
  Map<String, Found> in(List<Part> parts) throws IOException {
    reader.forEach(
        ranges.among(parts),
        opened -> opened.index().blocks().forEach(block -> search(opened, block)));
    doubts.removeIf(doubt -> found.keySet().containsAll(doubt.names));
    SideBySide.map(
            doubts,
            PartReader.SMALL_REQUESTS,
            doubt ->
                reader.names(doubt.part, doubt.block).stream()
                    .filter(Set.copyOf(doubt.names)::contains)
                    .toList())
        .forEach(names -> names.forEach(name -> found.putIfAbsent(name, Found.OTHER_BYTES)));
    return found;
  }

  private void search(PartReader.Opened opened, PartIndex.Block block) {
    NameRanges.Span span = ranges.between(block.first(), block.last());
    List<String> unsure = new ArrayList<>();
    for (int entry = block.start(); entry < block.end() && !span.isEmpty(); entry++) {
      int nameHash = opened.index().nameHashes()[entry];
      int at = Arrays.binarySearch(byHash, (long) nameHash << Integer.SIZE | span.from());
      for (at = at < 0 ? -at - 1 : at;
          at < byHash.length
              && byHash[at] >> Integer.SIZE == nameHash
              && (int) byHash[at] < span.to();
          at++) {
        LoadedFile file = files.get((int) byHash[at]);
        if (file.hash() == opened.index().hashes()[entry]) {
          found.put(file.name(), Found.SAME);
        } else {
          unsure.add(file.name());
        }
      }
    }
    if (!unsure.isEmpty()) {
      doubts.add(new Doubt(opened.part(), block, unsure));
    }
  }
}
