package dev.mayfly.sql.script;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A query's use of a table or a view of the catalog.
 *
 * @param asOf null for the table as it is now
 * @param withRowIds whether it is the table whose rows the statement changes
 */
public record TableReference(TableName name, @Nullable AsOf asOf, boolean withRowIds, Place place) {
  /** No user can spell it. */
  private static final String ROW_IDS = "WITH ROW IDS " + UUID.randomUUID();

  /** Reads a name as Calcite gives it, where a last part may say which rows are meant. */
  public static TableReference of(List<String> parts, SqlSettings settings, Place place) {
    AsOf asOf = parts.size() == 1 ? null : AsOf.ofPart(parts.getLast(), settings.timeZone(), place);
    boolean withRowIds = parts.size() == 4 && parts.getLast().equals(ROW_IDS);
    List<String> name = parts.subList(0, parts.size() - (asOf != null || withRowIds ? 1 : 0));
    return new TableReference(settings.complete(name, place), asOf, withRowIds, place);
  }

  /** How a query names a table to get the ids of its rows too. */
  public static String withRowIds(TableName name) {
    return name.quoted() + "." + Tokens.quoteName(ROW_IDS);
  }
}
