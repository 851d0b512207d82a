package dev.mayfly.statements.transaction;

import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.plan.RetryGuard;
import dev.mayfly.statements.plan.UsedNames;
import dev.mayfly.tables.outside.OutsideTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction is, and what it found in the catalog before its first step. All its phases
 * share this.
 *
 * @param moves its steps, and the bounds of those that roll back
 * @param pinned all that any step may read, and the tables that any may write. Its job holds this
 *     until its last phase, so the rights to it are judged before a task starts
 * @param notes as {@link RetryGuard#newNotesOn}
 * @param outsideTables every step reads the same version of one
 */
record Outline(
    List<Move> moves,
    Transaction pinned,
    RetryGuard guard,
    Map<String, String> notes,
    int level,
    String sender,
    Map<List<?>, OutsideTable> outsideTables) {
  /** One thing that the transaction does. */
  sealed interface Move {}

  record Step(UsedNames names) implements Move {}

  record Begin() implements Move {}

  record RollBack() implements Move {}

  static List<Move> movesOf(Script script) {
    if (!(script.statement()
        instanceof Statement.Transaction(List<Script> steps, boolean rollsBack))) {
      return List.of(new Step(UsedNames.in(script)));
    }
    List<Move> moves = new ArrayList<>();
    steps.forEach(step -> moves.addAll(movesOf(step)));
    if (rollsBack) {
      moves.addFirst(new Begin());
      moves.add(new RollBack());
    }
    return moves;
  }

  static List<UsedNames> stepsIn(List<Move> moves) {
    return moves.stream()
        .flatMap(move -> move instanceof Step(UsedNames names) ? Stream.of(names) : Stream.of())
        .toList();
  }

  static Transaction pins(
      List<UsedNames> steps,
      List<EntryName> selected,
      CatalogRequest request,
      PrivateCatalog catalog,
      @Nullable CommitKey key) {
    Set<EntryName> direct = new LinkedHashSet<>(selected);
    for (UsedNames step : steps) {
      // A later step may read it under its new name.
      if (step.script().statement() instanceof Statement.Rename rename
          && rename.target().kind() != Target.Kind.SCHEMA) {
        direct.add(UsedNames.nameOf(rename.target()));
      }
    }
    List<Read> reads =
        catalog.reachedFrom(List.copyOf(direct)).stream()
            .map(PrivateEntry::now)
            .map(entry -> direct.contains(entry.name()) ? Read.of(entry) : Read.throughView(entry))
            .toList();
    Map<EntryName, List<Privilege>> needed = new LinkedHashMap<>();
    request
        .changed()
        .forEach(change -> needed.merge(change.name(), change.privileges(), NetWrites::both));
    List<Write> writes = new ArrayList<>();
    needed.forEach(
        (name, privileges) -> {
          PrivateEntry entry = catalog.named(name);
          if (entry != null && entry.now().kind() == EntryKind.TABLE) {
            writes.add(Write.commit(entry.now(), privileges));
          }
        });
    return new Transaction(reads, writes, key);
  }
}
