package dev.mayfly.formats.parquet;

import dev.mayfly.formats.ahead.ReadAhead.Range;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.format.PageLocation;

/**
 * What is fetched of a column chunk: some pages, which hold the entries {@code [first, end)}.
 *
 * @param head what comes before the chunk's first page, which is its dictionary, unless that is
 *     part of the body
 * @param rowsBefore how many rows have an entry before the first
 * @param likelyEnd the offset from which the body is fetched only if the reader gets there
 */
record Pages(Range head, Range body, long first, long end, long rowsBefore, long likelyEnd) {
  static final int SAVED_BYTES = 5 * Long.BYTES;

  /** The limit that most writers have for a page. */
  private static final int USUAL_PAGE_BYTES = 1 << 20;

  /** Room for rows that are wider than the later ones, as a part of their bytes. */
  private static final double UNEVENNESS = 1.0 / 16;

  Pages(Range head, Range body, long first, long end, long rowsBefore) {
    this(head, body, first, end, rowsBefore, body.end());
  }

  static Pages all(Range chunk, long entries) {
    return new Pages(new Range(chunk.start(), chunk.start()), chunk, 0, entries, 0);
  }

  long bytes() {
    return head.length() + body.length();
  }

  /** Narrows a whole chunk that has one entry for each row to the pages of {@code [from, to)}. */
  Pages holding(long from, long to, List<PageLocation> index) throws IOException {
    check(index);
    int firstPage = 0;
    int endPage = 0;
    for (; endPage < index.size() && index.get(endPage).getFirst_row_index() < to; endPage++) {
      firstPage = index.get(endPage).getFirst_row_index() <= from ? endPage : firstPage;
    }
    boolean toTheEnd = endPage == index.size();
    return new Pages(
        new Range(body.start(), index.getFirst().getOffset()),
        new Range(
            index.get(firstPage).getOffset(),
            toTheEnd ? body.end() : index.get(endPage).getOffset()),
        index.get(firstPage).getFirst_row_index(),
        toTheEnd ? end : index.get(endPage).getFirst_row_index(),
        index.get(firstPage).getFirst_row_index());
  }

  /** Guesses where this part of a whole chunk's rows ends, given the offset of its first row. */
  Pages likelyHolding(double part, long firstPage) {
    long start = Math.clamp(firstPage, body.start(), body.end());
    long length = (long) ((double) (body.end() - start) * part * (1 + UNEVENNESS));
    long guess = Math.min(body.end(), start + length + USUAL_PAGE_BYTES);
    return new Pages(head, body, first, end, rowsBefore, guess);
  }

  /** What is fetched ahead of the body. */
  Range likely() {
    return new Range(body.start(), likelyEnd);
  }

  /** The rest of the body, as bytes alone. */
  Pages unlikely() {
    return all(new Range(likelyEnd, body.end()), 0);
  }

  /** The pages from the one at an offset. A first page with rows ends the dictionary. */
  Pages from(long offset, long entry, long rows) {
    boolean endsHead = head.length() == 0 && entry == 0;
    Range dictionary = endsHead ? new Range(body.start(), offset) : head;
    return new Pages(dictionary, new Range(offset, body.end()), entry, end, rows);
  }

  void save(ByteBuffer state) {
    state.putLong(head.start()).putLong(head.end()).putLong(body.start());
    state.putLong(first).putLong(rowsBefore);
  }

  /** Leaves out the pages that an earlier attempt had passed when it saved its own. */
  Pages resumed(ByteBuffer state) {
    Range dictionary = new Range(state.getLong(), state.getLong());
    long offset = state.getLong();
    long entry = state.getLong();
    long rows = state.getLong();
    long likely = Math.max(offset, likelyEnd);
    return offset > body.start() && offset < body.end()
        ? new Pages(dictionary, new Range(offset, body.end()), entry, end, rows, likely)
        : this;
  }

  private void check(List<PageLocation> index) throws IOException {
    long offset = body.start();
    long row = 0;
    boolean fits = !index.isEmpty() && index.getFirst().getFirst_row_index() == 0;
    for (PageLocation page : index) {
      fits &= page.getOffset() >= offset && page.getFirst_row_index() >= row;
      offset = page.getOffset() + Math.max(0, page.getCompressed_page_size());
      row = page.getFirst_row_index();
    }
    if (!fits || offset > body.end() || row > end) {
      throw new IOException("a column's index of pages does not fit its chunk");
    }
  }
}
