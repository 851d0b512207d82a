package dev.mayfly.statements;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.statements.catalog.StoredDefinition;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.commit.OwnRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks that a statement of a keyed file reads what the file's earlier statements wrote. Those may
 * have committed long ago, or another run of the file may have come between, and the statement's
 * key would then be spent on that run's rows.
 */
final class EarlierSteps {
  private final SqlFile file;
  private final int place;

  /** What has filled each name, since it was last given to an entry. */
  private final Map<EntryName, List<Step>> fills = new HashMap<>();

  private record Step(int place, Statement.Change change) {}

  /** For the statement at a place. */
  EarlierSteps(SqlFile file, int place) {
    this.file = file;
    this.place = place;
    for (int earlier = 0; earlier < place && file.sessionAt(place).key() != null; earlier++) {
      for (Statement.Change change : file.changesAt(earlier)) {
        follow(new Step(earlier, change));
      }
    }
  }

  private void follow(Step step) {
    Statement.Change change = step.change();
    EntryName name = SqlFile.nameOf(change.target());
    var _ = OwnDrops.follow(change, fills);
    // A view of tables that the file has not filled is as good after anyone's refresh.
    boolean refreshes = change instanceof Statement.RefreshMaterializedView && !fills.isEmpty();
    if (refreshes || OwnDrops.creates(change)) {
      fills.put(name, new ArrayList<>(List.of(step)));
    } else if (change instanceof Statement.RowChange || change instanceof Statement.CreateTableAs) {
      fills.computeIfAbsent(name, _ -> new ArrayList<>()).add(step);
    } else if ((change instanceof Statement.AlterTable || change instanceof Statement.Comment)
        && fills.containsKey(name)) {
      fills.get(name).add(step);
    }
  }

  /**
   * Returns the plan, with the commits that a later try needs for the same check.
   *
   * @param queries those of the plan
   * @throws BadInputException if it would read something else
   */
  PlannedTransaction check(PlannedTransaction planned, List<Plan> queries, CatalogReader catalog)
      throws IOException {
    if (fills.isEmpty() || file.scriptAt(place).statement() instanceof Statement.CreateView) {
      return planned;
    }
    Set<Integer> needed = new HashSet<>();
    // A rename hands on every row of its table.
    List<Read> renamed =
        planned.transaction().writes().stream()
            .filter(write -> write.action() == Write.Action.RENAME)
            .map(write -> new Read(Objects.requireNonNull(write.id()), write.version(), false))
            .toList();
    for (Read read :
        Stream.concat(renamed.stream(), planned.transaction().reads().stream()).toList()) {
      CatalogEntry entry = catalog.entry(read).orElseThrow();
      List<Step> steps =
          fills.getOrDefault(entry.name(), List.of()).stream()
              .filter(step -> file.commitAt(step.place()).isPresent())
              .toList();
      if (steps.isEmpty() || isRefreshed(entry)) {
        continue;
      }
      for (Step step : steps) {
        require(isStillOf(step, entry, catalog), entry, "replaced");
        needed.add(step.place());
      }
      require(
          hasItsRows(entry, steps, renamed.contains(read) ? List.of() : queries, catalog),
          entry,
          "changed");
    }
    return planned.noting(file.notesOn(needed));
  }

  private boolean isRefreshed(CatalogEntry entry) {
    return file.scriptAt(place).statement()
            instanceof Statement.RefreshMaterializedView(Target view)
        && SqlFile.nameOf(view).equals(entry.name());
  }

  /**
   * Whether the entry is the one that a step made or wrote. An entry's id starts with its job's.
   */
  private boolean isStillOf(Step step, CatalogEntry entry, CatalogReader catalog)
      throws IOException {
    CommitStatus commit = commitOf(step);
    if (step.change() instanceof Statement.CreateView create && entry.kind() == EntryKind.VIEW) {
      StoredDefinition stored = catalog.definition(entry);
      SqlSettings settings = file.scriptAt(step.place()).settings();
      return Objects.equals(
          stored.query(),
          StoredDefinition.ofView(stored.schema(), null, create.text(), settings).query());
    } else if (OwnDrops.creates(step.change())) {
      return entry.id().substring(0, entry.id().lastIndexOf('-')).equals(commit.job());
    }
    return commit.written().isEmpty() || versionsIn(commit, entry).findAny().isPresent();
  }

  private boolean hasItsRows(
      CatalogEntry entry, List<Step> steps, List<Plan> queries, CatalogReader catalog)
      throws IOException {
    List<String> folders =
        steps.stream()
            .map(step -> Layout.jobFolder(Objects.requireNonNull(commitOf(step).job())))
            .toList();
    if (entry.kind() == EntryKind.MATERIALIZED_VIEW) {
      return folders.stream().anyMatch(Objects.requireNonNull(entry.head()).key()::startsWith);
    }
    boolean created = OwnDrops.creates(steps.getFirst().change());
    List<Long> versions =
        Stream.concat(
                created ? Stream.of(1L) : Stream.of(),
                steps.stream().flatMap(step -> versionsIn(commitOf(step), entry)))
            .toList();
    if (entry.kind() != EntryKind.TABLE || versions.isEmpty()) {
      return true;
    }
    Stream<Statement.Change> later =
        IntStream.range(place, file.size())
            .boxed()
            .flatMap(at -> file.changesAt(at).stream())
            .filter(change -> OwnDrops.concerns(change, entry.name()));
    boolean alone =
        created
            || Stream.concat(steps.stream().map(Step::change), later)
                .anyMatch(EarlierSteps::empties);
    var own = new OwnRows(withDefinitions(versions, steps, entry), folders, alone);
    Table table = catalog.table(entry);
    return !(queries.isEmpty() ? table.hasDisturbed(own) : table.hasDisturbed(own, queries));
  }

  /**
   * A commit may name no version for a change of the definition. That matters only once the file's
   * own upkeep has expired the history, and then the count shows whether every version is the
   * file's.
   */
  private List<Long> withDefinitions(List<Long> versions, List<Step> steps, CatalogEntry entry) {
    boolean hasUpkeep =
        steps.stream()
            .anyMatch(
                step ->
                    step.change() instanceof Statement.AlterTable alter
                        && alter.alteration() instanceof Alteration.Execute call
                        && call.procedure().name().equals("expire_snapshots"));
    long unnamed =
        steps.stream()
            .filter(
                step ->
                    step.change() instanceof Statement.Comment
                        || (step.change() instanceof Statement.AlterTable alter
                            && !(alter.alteration() instanceof Alteration.Execute)))
            .filter(step -> versionsIn(commitOf(step), entry).findAny().isEmpty())
            .count();
    List<Long> all = LongStream.rangeClosed(versions.getFirst(), entry.version()).boxed().toList();
    // Some of those may have had nothing to do.
    return hasUpkeep && all.size() <= versions.size() + unnamed ? all : versions;
  }

  private static boolean empties(Statement.Change change) {
    return change instanceof Statement.Truncate
        || change instanceof Statement.Delete
        || change instanceof Statement.Drop
        || OwnDrops.creates(change)
        || (change instanceof Statement.Insert insert && insert.overwrites());
  }

  private static Stream<Long> versionsIn(CommitStatus commit, CatalogEntry entry) {
    return commit.written().stream()
        .filter(table -> table.id().equals(entry.id()))
        .map(Read::version);
  }

  private CommitStatus commitOf(Step step) {
    return file.commitAt(step.place()).orElseThrow();
  }

  private void require(boolean holds, CatalogEntry entry, String how) {
    if (!holds) {
      throw new BadInputException(
          "statement %d of this file reads %s, which has been %s since an earlier statement wrote it under the key '%s', so it could take another run's rows. Send what is missing under a new key, with the statements that fill %2$s"
              .formatted(place + 1, entry.name(), how, file.sessionAt(0).key()));
    }
  }
}
