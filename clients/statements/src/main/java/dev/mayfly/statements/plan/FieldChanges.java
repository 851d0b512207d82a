package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Schema;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.tables.TableChange;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Resolves the names in a change of a ROW's fields. */
final class FieldChanges {
  private FieldChanges() {}

  /** Gives nothing if IF EXISTS or IF NOT EXISTS leaves nothing to do. */
  static Optional<TableChange> of(Alteration.OfField field, Schema table) {
    List<String> path = field.path().stream().map(Identifier::name).toList();
    Predicate<Identifier> exists =
        name -> missingIn(table, Plans.concat(field.path(), List.of(name))).isEmpty();
    Consumer<List<Identifier>> require =
        last -> {
          List<Identifier> whole = Plans.concat(field.path(), last);
          missingIn(table, whole)
              .ifPresent(
                  missing -> {
                    throw missing
                        .place()
                        .error(
                            Code.COLUMN_NOT_FOUND, "Field '" + spelled(whole) + "' does not exist");
                  });
        };
    switch (field.change()) {
      case Alteration.AddColumn(Statement.Column column, boolean ifNotExists) -> {
        require.accept(List.of());
        if (!exists.test(column.name())) {
          return Optional.of(new TableChange.AddField(path, Creations.column(column)));
        } else if (!ifNotExists) {
          throw column
              .name()
              .place()
              .error(
                  Code.COLUMN_ALREADY_EXISTS,
                  "Field '" + column.name().name() + "' already exists");
        }
      }
      case Alteration.DropColumn(Identifier name, boolean ifExists)
          when !ifExists || exists.test(name) -> {
        require.accept(List.of(name));
        return Optional.of(new TableChange.DropField(path, name.name()));
      }
      case Alteration.RenameColumn(Identifier name, boolean ifExists, Identifier to)
          when !ifExists || exists.test(name) -> {
        require.accept(List.of(name));
        return Optional.of(new TableChange.RenameField(path, name.name(), to.name()));
      }
      default -> {}
    }
    return Optional.empty();
  }

  /** The first name of a path that a table lacks. */
  private static Optional<Identifier> missingIn(Schema table, List<Identifier> path) {
    Schema level = table;
    for (Identifier name : path) {
      int at = level.find(name.name());
      if (at < 0) {
        return Optional.of(name);
      }
      level = new Schema(level.type(at).fields());
    }
    return Optional.empty();
  }

  private static String spelled(List<Identifier> path) {
    return path.stream().map(Identifier::name).collect(Collectors.joining("."));
  }
}
