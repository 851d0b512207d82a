package dev.mayfly.benchmarks.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The pool of clicks as text. A shift changes no row's length, so serving a block is one copy and
 * three digits rewritten for each id.
 */
final class TextPool {
  private record Key(Clicks clicks, Syntax syntax) {}

  /**
   * @param ids for each id that shifts: the place of its last three digits, times 1,024, plus their
   *     value
   * @param times for each row: the place of its time, times 1,024, plus its tick of the day
   */
  private record Block(ByteBuffer text, int[] ids, int[] times) {}

  private static final int VALUE_BITS = 10;

  /** The first eight digits of a time count these, and only they differ from day to day. */
  private static final int TICK_MS = 100_000;

  private static final Map<Key, TextPool> MADE = new ConcurrentHashMap<>();

  /** The last three digits of each number below 2,000. */
  private static final byte[] DIGITS = digits();

  private final List<Block> blocks;
  private final byte[] header;

  /** Where each block starts in a pass, and last where the pass ends. */
  private final long[] starts = new long[Clicks.BLOCKS + 1];

  private TextPool(Key key) {
    String[] punctuation = key.syntax().punctuation();
    header = key.syntax().header();
    blocks =
        IntStream.range(0, Clicks.BLOCKS)
            .parallel()
            .mapToObj(block -> render(key.clicks().pooled(block), punctuation))
            .toList();
    for (int block = 0; block < Clicks.BLOCKS; block++) {
      starts[block + 1] = starts[block] + blocks.get(block).text().capacity();
    }
  }

  static TextPool of(Clicks clicks, Syntax syntax) {
    return MADE.computeIfAbsent(new Key(clicks, syntax), TextPool::new);
  }

  /** The size of a file that holds the blocks from {@code first} up to {@code end}. */
  long size(long first, long end) {
    return header.length + start(end) - start(first);
  }

  /** Writes a range of the file that starts with this block. */
  void send(long first, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    send(first, null, from, to, scratch, out);
  }

  /** The eight digits of each tick of a day. */
  static long[] ticksOf(int day) {
    long perDay = Click.DAY_MS / TICK_MS;
    return LongStream.range(0, perDay)
        .map(tick -> (Click.FIRST_DAY + day) * perDay + tick)
        .map(tick -> ByteBuffer.wrap(Long.toString(tick).getBytes(US_ASCII)).getLong())
        .toArray();
  }

  /**
   * The same, with every row moved to the day of these {@link #ticksOf ticks}, if there are any.
   */
  void send(
      long first,
      long @Nullable [] ticks,
      long from,
      long to,
      ByteBuffer scratch,
      WritableByteChannel out)
      throws IOException {
    if (from < header.length) {
      int length = (int) (Math.min(to, header.length) - from);
      Table.writeFully(ByteBuffer.wrap(header, (int) from, length), out);
    }
    long origin = start(first) - header.length;
    long at = origin + Math.max(from, header.length);
    long block = at / starts[Clicks.BLOCKS] * Clicks.BLOCKS;
    for (; at < origin + to; block++) {
      long end = Math.min(origin + to, start(block + 1));
      if (at < end) {
        fill(block, scratch.clear());
        if (ticks != null) {
          for (int time : blocks.get(Clicks.inPool(block)).times()) {
            scratch.putLong(time >>> VALUE_BITS, ticks[time & ((1 << VALUE_BITS) - 1)]);
          }
        }
        scratch.limit((int) (end - start(block))).position((int) (at - start(block)));
        Table.writeFully(scratch, out);
        at = end;
      }
    }
  }

  private long start(long block) {
    return block / Clicks.BLOCKS * starts[Clicks.BLOCKS] + starts[Clicks.inPool(block)];
  }

  private void fill(long number, ByteBuffer scratch) {
    Block block = blocks.get(Clicks.inPool(number));
    int shift = Clicks.shiftOf(number);
    scratch.put(0, block.text(), 0, block.text().capacity());
    for (int id : block.ids()) {
      int at = id >>> VALUE_BITS;
      int digits = 3 * ((id & ((1 << VALUE_BITS) - 1)) + shift);
      scratch
          .put(at, DIGITS[digits])
          .put(at + 1, DIGITS[digits + 1])
          .put(at + 2, DIGITS[digits + 2]);
    }
  }

  private static Block render(List<Click> rows, String[] punctuation) {
    StringBuilder text = new StringBuilder(Table.SCRATCH_BYTES);
    IntStream.Builder ids = IntStream.builder();
    IntStream.Builder times = IntStream.builder();
    for (Click row : rows) {
      text.append(punctuation[0]);
      times.add(text.length() << VALUE_BITS | (int) (row.ts() % Click.DAY_MS / TICK_MS));
      text.append(row.ts()).append(punctuation[1]).append(row.account());
      if (row.shiftsAccount()) {
        ids.add((text.length() - 3) << VALUE_BITS | row.account() % Click.SHIFTS);
      }
      text.append(punctuation[2]).append(row.user());
      ids.add((text.length() - 3) << VALUE_BITS | row.user() % Click.SHIFTS);
      text.append(punctuation[3]).append(row.url()).append(punctuation[4]).append(row.bytes());
      text.append(punctuation[5]).append(row.durationMs()).append(punctuation[6]);
    }
    return new Block(
        ByteBuffer.wrap(text.toString().getBytes(US_ASCII)),
        ids.build().toArray(),
        times.build().toArray());
  }

  private static byte[] digits() {
    StringBuilder text = new StringBuilder();
    for (int number = 0; number < 2 * Click.SHIFTS; number++) {
      text.append(Integer.toString(Click.SHIFTS + number), 1, 4);
    }
    return text.toString().getBytes(US_ASCII);
  }
}
