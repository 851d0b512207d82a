package dev.mayfly.tables.load;

import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.listing.FileDigest;
import dev.mayfly.formats.listing.FileRuns;
import dev.mayfly.formats.listing.KeyRange;
import dev.mayfly.formats.listing.SideBySide;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Sets aside the files of a listing that a record has, without their names. A run has 32 bits of
 * each file's hash and the sum of all 64. The former pair its files with the record's entries, and
 * the sum shows that the pairs are right.
 */
final class ListingMatch {
  /** A run with new files in more places than this is listed again whole. */
  private static final int MOST_GAPS = 4;

  /** So many blocks are read to show that they have no name among new runs, and no more. */
  private static final int MOST_BLOCKS_READ = 1024;

  /**
   * What is left, each in the order of names.
   *
   * @param fresh files and runs of which the record has no name
   * @param named files that it may lack, or have with other bytes
   */
  record Rest(List<InputFile> fresh, List<InputFile> named) {}

  /**
   * A block of the record, and the listing's entries within its range.
   *
   * @param isWhole whether each of its entries was paired with a file
   */
  private record Met(Part part, PartIndex.Block block, NameRanges.Span span, boolean isWhole) {}

  private final List<InputFile> listing;
  private final PartReader reader;
  private final FileLister lister;
  private final NameRanges ranges;

  /** The files are numbered through all entries. This is each entry's first, and then the count. */
  private final int[] starts;

  private final int[] fingerprints;

  /** A hash table of one more than each file's number, by its fingerprint. */
  private final int[] slots;

  /** For each file, one more than the number of its pair among the entries of {@link #met}. */
  private final int[] pairs;

  // For each entry of the listing, how many of its files have pairs, and the sum of their hashes.
  private final int[] paired;
  private final long[] sums;

  private final List<Met> met = new ArrayList<>();

  private ListingMatch(
      List<InputFile> listing, NameRanges ranges, PartReader reader, FileLister lister) {
    this.listing = listing;
    this.ranges = ranges;
    this.reader = reader;
    this.lister = lister;
    starts = new int[listing.size() + 1];
    fingerprints = new int[Math.toIntExact(InputFile.count(listing))];
    for (int at = 0; at < listing.size(); at++) {
      InputFile entry = listing.get(at);
      InputFile.Run run = entry.run();
      int[] own = run == null ? new int[] {(int) hashOf(entry)} : run.fingerprints();
      System.arraycopy(own, 0, fingerprints, starts[at], own.length);
      starts[at + 1] = starts[at] + own.length;
    }
    slots = new int[Integer.highestOneBit(3 * fingerprints.length)];
    for (int file = 0; file < fingerprints.length; file++) {
      int slot = fingerprints[file] & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = file + 1;
    }
    pairs = new int[fingerprints.length];
    paired = new int[listing.size()];
    sums = new long[listing.size()];
  }

  /** Takes the files and runs of one bucket, in the order of their names. */
  static Rest restOf(
      List<InputFile> listing, List<Part> record, PartReader reader, FileLister lister)
      throws IOException {
    var ranges =
        new NameRanges(
            listing.stream().map(InputFile::key).toList(),
            listing.stream()
                .map(
                    entry ->
                        entry.run() == null
                            ? entry.key()
                            : Objects.requireNonNull(FileRuns.rangeOf(entry).last()))
                .toList());
    List<Part> parts = ranges.among(record);
    if (parts.isEmpty()) {
      return new Rest(listing, List.of());
    }
    var match = new ListingMatch(listing, ranges, reader, lister);
    reader.forEach(
        parts, opened -> opened.index().blocks().forEach(block -> match.pair(opened, block)));
    return match.rest();
  }

  private static long hashOf(InputFile entry) {
    return FileDigest.of(entry).low();
  }

  private void pair(PartReader.Opened opened, PartIndex.Block block) {
    NameRanges.Span span = ranges.between(block.first(), block.last());
    if (span.isEmpty()) {
      return;
    }
    boolean isWhole = true;
    int likely = starts[span.from()];
    for (int entry = block.start(); entry < block.end(); entry++) {
      long hash = opened.index().hashes()[entry];
      int file = find((int) hash, likely, span);
      if (file < 0) {
        isWhole = false;
      } else {
        int at = Arrays.binarySearch(starts, span.from(), span.to(), file);
        at = at < 0 ? -at - 2 : at;
        pairs[file] = 1 + met.size() * PartIndex.BLOCK + entry - block.start();
        paired[at]++;
        sums[at] += hash;
        likely = file + 1;
      }
    }
    met.add(new Met(opened.part(), block, span, isWhole));
  }

  /** The number of a file that has a fingerprint and no pair yet, or -1. */
  private int find(int fingerprint, int likely, NameRanges.Span span) {
    int file = likely;
    for (int slot = fingerprint; file >= 0; slot++) {
      if (file >= starts[span.from()]
          && file < starts[span.to()]
          && fingerprints[file] == fingerprint
          && pairs[file] == 0) {
        break;
      }
      file = slots[slot & (slots.length - 1)] - 1;
    }
    return file;
  }

  private Rest rest() throws IOException {
    BitSet unpaired = new BitSet();
    List<Integer> unclear = new ArrayList<>();
    for (int at = 0; at < listing.size(); at++) {
      InputFile entry = listing.get(at);
      if (paired[at] == 0 && entry.run() != null) {
        unpaired.set(at);
      } else if (paired[at] < entry.count() || sums[at] != hashOf(entry)) {
        unclear.add(at);
      }
    }
    List<InputFile> named = new ArrayList<>();
    BitSet mispaired = new BitSet();
    List<List<InputFile>> others =
        SideBySide.map(unclear, PartReader.SMALL_REQUESTS, this::unconfirmedIn);
    for (int index = 0; index < unclear.size(); index++) {
      int at = unclear.get(index);
      named.addAll(others.get(index));
      mispaired.set(at, others.get(index).size() + paired[at] > listing.get(at).count());
    }
    BitSet doubtful = mayHaveLoadedNames(unpaired, mispaired);
    unpaired.andNot(doubtful);
    named.addAll(
        FileRuns.spellOut(doubtful.stream().mapToObj(listing::get).toList(), _ -> true, lister));
    named.sort(Comparator.comparing(InputFile::key, KeyRange::compare));
    return new Rest(unpaired.stream().mapToObj(listing::get).toList(), named);
  }

  /** An entry's files that have no pair, or all of them if some pair is wrong. */
  private List<InputFile> unconfirmedIn(int at) throws IOException {
    InputFile entry = listing.get(at);
    if (entry.run() == null) {
      return List.of(entry);
    }
    List<InputFile> gaps = listGaps(at);
    if (completes(at, gaps)) {
      return gaps;
    }
    List<InputFile> all = FileRuns.spellOut(List.of(entry), _ -> true, lister);
    gaps =
        IntStream.range(0, all.size())
            .filter(file -> pairs[starts[at] + file] == 0)
            .mapToObj(all::get)
            .toList();
    return completes(at, gaps) ? gaps : all;
  }

  private boolean completes(int at, List<InputFile> gaps) {
    return paired[at] + gaps.size() == listing.get(at).count()
        && sums[at] + FileDigest.of(gaps).low() == hashOf(listing.get(at));
  }

  /** Lists only what follows the paired file before each gap in a run, if the gaps are few. */
  private List<InputFile> listGaps(int at) throws IOException {
    int[] gaps =
        IntStream.range(starts[at], starts[at + 1])
            .filter(file -> pairs[file] == 0 && (file == starts[at] || pairs[file - 1] != 0))
            .toArray();
    KeyRange run = FileRuns.rangeOf(listing.get(at));
    List<InputFile> files = new ArrayList<>();
    for (int gap : gaps.length <= MOST_GAPS ? gaps : new int[0]) {
      int length =
          (int) IntStream.range(gap, starts[at + 1]).takeWhile(file -> pairs[file] == 0).count();
      String after = gap == starts[at] ? run.after() : nameOfPair(gap - 1);
      if (gap == starts[at] || run.contains(after)) {
        lister.list(run.prefix(), after, length).stream().limit(length).forEach(files::add);
      }
    }
    return files;
  }

  private String nameOfPair(int file) throws IOException {
    Met block = met.get((pairs[file] - 1) / PartIndex.BLOCK);
    return reader.names(block.part, block.block).get((pairs[file] - 1) % PartIndex.BLOCK);
  }

  /**
   * Those of some runs that may have a loaded name with other bytes. Its entry in the record would
   * have no pair, or a wrong one.
   */
  private BitSet mayHaveLoadedNames(BitSet runs, BitSet mispaired) throws IOException {
    List<Met> loose =
        met.stream()
            .filter(
                each -> hasAny(runs, each.span) && (!each.isWhole || hasAny(mispaired, each.span)))
            .toList();
    BitSet found = new BitSet();
    if (loose.size() > MOST_BLOCKS_READ) {
      loose.forEach(each -> found.set(each.span.from(), each.span.to()));
    } else {
      SideBySide.map(loose, PartReader.SMALL_REQUESTS, each -> reader.names(each.part, each.block))
          .forEach(
              names ->
                  names.forEach(name -> ranges.between(name, name).places().forEach(found::set)));
    }
    found.and(runs);
    return found;
  }

  private static boolean hasAny(BitSet entries, NameRanges.Span span) {
    int next = entries.nextSetBit(span.from());
    return next >= 0 && next < span.to();
  }
}
