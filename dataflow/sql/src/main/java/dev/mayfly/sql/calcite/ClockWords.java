package dev.mayfly.sql.calcite;

import dev.mayfly.operators.scalar.ClockRules;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.Dialect;
import java.util.Locale;
import org.apache.calcite.sql.SqlIdentifier;

/** Tells a clock, such as {@code current_date}, from a column that has its name. */
record ClockWords(ReservedWords words, Dialect dialect) {
  boolean isClock(SqlIdentifier name) {
    if (!name.isSimple() || !ClockRules.isBareWord(name.getSimple())) {
      return false;
    }
    boolean isColumn = words.isColumn(name);
    Refusals.refuseIf(
        !isColumn && !Scalars.exists(name.getSimple().toLowerCase(Locale.ROOT)),
        name,
        name.getSimple().toUpperCase(Locale.ROOT));
    return !isColumn;
  }
}
