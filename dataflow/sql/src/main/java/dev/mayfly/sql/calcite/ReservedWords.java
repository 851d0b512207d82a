package dev.mayfly.sql.calcite;

import dev.mayfly.sql.script.QueryText;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Tells a word such as {@code current_date} from a column of that name. Calcite is given both in
 * quotes.
 *
 * @param needQuotes whether only a name that the user has quoted can be such a column
 */
record ReservedWords(RealNames columns, QueryText text, boolean needQuotes) {
  boolean isColumn(SqlIdentifier name) {
    SqlParserPos at = name.getComponentParserPosition(0);
    return columns.has(name.getSimple())
        && !(needQuotes && text.isBare(name.getSimple(), at.getLineNum(), at.getColumnNum()));
  }
}
