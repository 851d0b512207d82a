package dev.mayfly.sql.calcite;

import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Respellings;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.TableReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables of the catalog that a parsed query reads. Each gets a name of one part that
 * nothing else has, and an alias, so the rest of the analysis knows nothing of schemas.
 */
final class StoredNames {
  /** A part of the query, and the names in its reach that are not the catalog's. */
  private record Visit(SqlNode node, Set<String> local) {}

  private final QueryText text;
  private final SqlSettings settings;
  private final Map<String, TableReference> found = new LinkedHashMap<>();

  /** What each name in a FROM stands for: a stored table that has no alias, or anything else. */
  private final Map<String, Set<Optional<TableName>>> aliases =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private StoredNames(QueryText text, SqlSettings settings) {
    this.text = text;
    this.settings = settings;
  }

  /** Renames them in place, and returns them by their new names. */
  static Map<String, TableReference> rename(
      SqlNode query, QueryText text, Set<String> declared, SqlSettings settings) {
    StoredNames names = new StoredNames(text, settings);
    names.walk(new Visit(query, with(declared, List.of()))).forEach(names::dropSchema);
    return names.found;
  }

  /** Returns the names that may start with a schema. Chains nest too deeply for recursion. */
  private List<SqlIdentifier> walk(Visit top) {
    List<SqlIdentifier> longNames = new ArrayList<>();
    Set<SqlNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Visit> rest = new ArrayDeque<>(List.of(top));
    while (!rest.isEmpty()) {
      Visit visit = rest.remove();
      Set<String> local = visit.local();
      if (!seen.add(visit.node())) {
        continue;
      } else if (visit.node() instanceof SqlWith with) {
        for (SqlNode each : with.withList) {
          rest.add(new Visit(((SqlWithItem) each).query, local));
          Refusals.refuseIf(((SqlWithItem) each).recursive.booleanValue(), each, "WITH RECURSIVE");
          local = with(local, ((SqlWithItem) each).name.names);
        }
        rest.add(new Visit(with.body, local));
        continue;
      } else if (visit.node() instanceof SqlSelect select && select.getFrom() != null) {
        boolean added =
            select.getFrom() instanceof SqlIdentifier table
                && table.names.equals(List.of(Respellings.NO_TABLE));
        select.setFrom(added ? null : item(select.getFrom(), local));
      } else if (visit.node() instanceof SqlIdentifier name && name.names.size() > 2) {
        longNames.add(name);
      }
      for (SqlNode part : RealNames.partsOf(visit.node())) {
        if (part != null) {
          rest.add(new Visit(part, local));
        }
      }
    }
    return longNames;
  }

  private static Set<String> with(Set<String> names, List<String> more) {
    Set<String> all = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    all.addAll(names);
    all.addAll(more);
    return all;
  }

  private SqlNode item(SqlNode item, Set<String> local) {
    if (item instanceof SqlJoin join) {
      join.setLeft(item(join.getLeft(), local));
      join.setRight(item(join.getRight(), local));
    } else if (item instanceof SqlCall as && as.getKind() == SqlKind.AS) {
      declare(as.operand(1).toString(), null);
      if (as.operand(0) instanceof SqlIdentifier table) {
        var _ = renamed(table, local);
      } else {
        as.setOperand(0, item(as.operand(0), local));
      }
    } else if (item instanceof SqlIdentifier table) {
      TableName name = renamed(table, local);
      declare(name == null ? table.getSimple() : name.table(), name);
      return name == null ? table : SqlValidatorUtil.addAlias(table, name.table());
    }
    return item;
  }

  private void declare(String alias, @Nullable TableName table) {
    aliases.computeIfAbsent(alias, _ -> new HashSet<>()).add(Optional.ofNullable(table));
  }

  /** Returns null, and leaves the name alone, if it is not the catalog's. */
  private @Nullable TableName renamed(SqlIdentifier table, Set<String> local) {
    if (table.isSimple() && local.contains(table.getSimple())) {
      return null;
    }
    // The parser shares the parts of a CASE, so a name may be met twice.
    TableReference known = table.isSimple() ? found.get(table.getSimple()) : null;
    if (known != null) {
      return known.name();
    }
    SqlParserPos position = table.getParserPosition();
    Place place = (code, problem) -> Refusals.at(code, position, problem);
    if (table.isSimple() && settings.schema() == null && !settings.isTemporary(table.getSimple())) {
      throw place.error(
          SqlException.Code.TABLE_NOT_FOUND,
          "Object '%s' not found; declare it, or name a stored table with its schema"
              .formatted(table.getSimple()));
    }
    TableReference use = TableReference.of(table.names, settings, place);
    String unique = TableNames.MARK + found.size();
    Place inFile = (code, problem) -> text.inFile(place.error(code, problem));
    found.put(unique, new TableReference(use.name(), use.asOf(), use.withRowIds(), inFile));
    table.setNames(List.of(unique), List.of(position));
    return use.name();
  }

  /** Shortens {@code schema.table.column}, if the table's own name can mean nothing else. */
  private void dropSchema(SqlIdentifier column) {
    List<String> parts = column.names;
    int first = parts.size() > 3 && isUsed(parts.get(0), parts.get(1), parts.get(2)) ? 2 : 1;
    TableName table = TableName.of(parts.get(first - 1), parts.get(first));
    if (aliases.containsKey(parts.getFirst())
        || !isUsed(first == 2 ? parts.getFirst() : null, table.schema(), table.table())) {
      return;
    } else if (aliases.getOrDefault(table.table(), Set.of()).size() > 1) {
      throw Refusals.at(
          column.getParserPosition(),
          "Several tables of this query are called '"
              + table.table()
              + "', so give this one an alias");
    }
    column.setNames(parts.subList(first, parts.size()), null);
  }

  /** Whether a stored table with no alias has this name, in some catalog or in any. */
  private boolean isUsed(@Nullable String catalog, String schema, String table) {
    return aliases.getOrDefault(table, Set.of()).stream()
        .flatMap(Optional::stream)
        .anyMatch(
            name ->
                name.schema().equalsIgnoreCase(schema)
                    && (catalog == null || name.catalog().equalsIgnoreCase(catalog)));
  }
}
