package dev.mayfly.cli.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of cells, lined up in columns. */
public final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  /** Adds a row. All rows have as many cells. */
  public Table row(Object... cells) {
    rows.add(Arrays.stream(cells).map(cell -> Terminal.safe(cell.toString())).toList());
    return this;
  }

  /** One line for each row. */
  public List<String> lines() {
    int[] widths = new int[rows.isEmpty() ? 0 : rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines;
  }
}
