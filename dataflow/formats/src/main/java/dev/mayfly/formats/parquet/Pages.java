package dev.mayfly.formats.parquet;

import dev.mayfly.formats.ahead.ReadAhead.Range;
import java.io.IOException;
import java.util.List;
import org.apache.parquet.format.PageLocation;

/**
 * What is fetched of a column chunk: some pages, which hold the entries {@code [first, end)}.
 *
 * @param head what comes before the chunk's first page, which is its dictionary, unless that is
 *     part of the body
 */
record Pages(Range head, Range body, long first, long end) {
  static Pages all(Range chunk, long entries) {
    return new Pages(new Range(chunk.start(), chunk.start()), chunk, 0, entries);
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
        toTheEnd ? end : index.get(endPage).getFirst_row_index());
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
