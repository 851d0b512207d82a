package dev.mayfly.formats.parquet;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.ahead.ReadAhead;
import dev.mayfly.formats.ahead.ReadAhead.Range;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.RangeStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the bytes of one Parquet file: first its tail, and then the column chunks that the footer
 * leads to. A small file is all tail.
 */
final class Chunks {
  /**
   * Up to this size, one request for everything beats one for the footer and more for columns. The
   * size is larger where requests are scarce.
   */
  private static final int SMALL_FILE = 1 << 20;

  private static final int SHORTEST_PIECE = 256 << 10;
  private static final int ROUNDS_PER_WINDOW = 4;

  /** A part of a column chunk. All of a group's columns are read side by side, round by round. */
  private record Piece(int group, long round, Range range, List<InputStream> chunk) {}

  private final FileRange range;
  private final InputFile file;
  private final ReadAhead queue;
  private final Tails tails;
  private final long tailStart;
  private final InputStream tailStream;
  private byte @Nullable [] tail;

  /** The same file, as its columns are checked. */
  private InputFile columns;

  Chunks(FileRange range, ReadAhead queue, Tails tails) {
    this.tails = tails;
    this.range = range;
    this.file = range.file();
    columns = file;
    this.queue = queue;
    long size = file.size();
    long small = Math.min(queue.bytesPerRequest(), queue.window() / ROUNDS_PER_WINDOW);
    tailStart =
        size <= Math.max(SMALL_FILE, small)
            ? 0
            : size - tails.length(size, range.from() == 0 && range.to() == size);
    tailStream = queue.stream(file, new Range(tailStart, size), false);
  }

  boolean isSmall() {
    return tailStart == 0;
  }

  /** Reads the footer, and notes its length for later files. */
  Footer footer() throws IOException {
    Footer footer = Footer.read(file, this::tail);
    if (!isSmall()) {
      tails.met(footer.bytes(), file.size());
      columns = FineChecksums.columnsOf(file, footer);
    }
    return footer;
  }

  /** Returns the end of the file: at least this many bytes of it, if it has so many. */
  private byte[] tail(int length) {
    try {
      if (tail == null) {
        byte[] bytes = new byte[(int) (file.size() - tailStart)];
        tailStream.readNBytes(bytes, 0, bytes.length);
        tail = bytes;
      }
      if (length <= tail.length || isSmall()) {
        return tail;
      }
      try (var in = new RangeStream(range.source(), file, file.size() - length, file.size())) {
        return in.readNBytes(length);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for a short range, which takes no request if it lies in the tail. */
  byte[] read(Range wanted) throws IOException {
    if (wanted.start() < 0 || wanted.end() > file.size()) {
      throw new IOException("an index lies outside the file");
    }
    if (wanted.start() >= tailStart) {
      return inTail(wanted).readAllBytes();
    }
    try (var in = new RangeStream(range.source(), file, wanted.start(), wanted.end())) {
      return in.readNBytes((int) wanted.length());
    }
  }

  /** Queues the needed pages of each row group, and returns their streams in the same shape. */
  List<List<InputStream>> open(List<List<Pages>> groups) throws IOException {
    List<Piece> pieces = new ArrayList<>();
    List<List<List<InputStream>>> streams = new ArrayList<>();
    for (List<Pages> group : groups) {
      streams.add(cut(streams.size(), group, pieces));
    }
    pieces.sort(
        Comparator.comparingInt(Piece::group)
            .thenComparingLong(Piece::round)
            .thenComparingLong(piece -> piece.range().start()));
    List<Range> ranges = pieces.stream().map(Piece::range).toList();
    List<InputStream> fetched =
        isSmall() ? ranges.stream().map(this::inTail).toList() : queue.ranges(columns, ranges);
    for (int i = 0; i < pieces.size(); i++) {
      pieces.get(i).chunk().add(fetched.get(i));
    }
    for (int group = 0; group < groups.size(); group++) {
      addUnlikely(groups.get(group), streams.get(group));
    }
    return streams.stream().map(group -> group.stream().map(Chunks::joined).toList()).toList();
  }

  /** If one column outruns its guess, others may. So one wait fetches the ends of them all. */
  private void addUnlikely(List<Pages> group, List<List<InputStream>> streams) {
    List<Pages> ends = new ArrayList<>();
    Deferred deferred = new Deferred(() -> open(List.of(ends)).getFirst());
    for (int leaf = 0; leaf < group.size(); leaf++) {
      Pages unlikely = group.get(leaf).unlikely();
      if (unlikely.bytes() > 0) {
        streams.get(leaf).add(deferred.stream(ends.size()));
        ends.add(unlikely);
      }
    }
  }

  /** Cuts a group that is too large for the window into rounds that each take from every column. */
  private List<List<InputStream>> cut(int index, List<Pages> group, List<Piece> pieces)
      throws IOException {
    check(group);
    long bytes = 0;
    for (Pages chunk : group) {
      bytes += chunk.head().length() + chunk.likely().length();
    }
    long rounds = Math.ceilDiv(bytes * ROUNDS_PER_WINDOW + 1, queue.window());
    List<List<InputStream>> chunks = new ArrayList<>();
    for (Pages pages : group) {
      chunks.add(new ArrayList<>());
      if (pages.head().length() > 0) {
        pieces.add(new Piece(index, 0, pages.head(), chunks.getLast()));
      }
      Range chunk = pages.likely();
      long length = chunk.length();
      long count = Math.clamp(length / SHORTEST_PIECE, 1, rounds);
      for (long i = 0; i < count; i++) {
        Range piece =
            new Range(chunk.start() + length * i / count, chunk.start() + length * (i + 1) / count);
        pieces.add(new Piece(index, i * rounds / count, piece, chunks.getLast()));
      }
    }
    return chunks;
  }

  void check(List<Pages> group) throws IOException {
    for (Pages chunk : group) {
      if (chunk.head().start() < 0
          || chunk.body().length() < 0
          || chunk.body().end() > columns.size()) {
        throw new IOException("a column chunk lies outside the file");
      }
    }
  }

  private InputStream inTail(Range piece) {
    return new ByteArrayInputStream(
        tail(0), (int) (piece.start() - tailStart), (int) piece.length());
  }

  private static InputStream joined(List<InputStream> pieces) {
    return pieces.size() == 1
        ? pieces.getFirst()
        : new SequenceInputStream(Collections.enumeration(pieces));
  }
}
