package dev.mayfly.statements;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.statements.catalog.StoredDefinition;
import dev.mayfly.tables.Disturbances;
import dev.mayfly.tables.commit.OwnRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks that a statement of a keyed file reads what the file's earlier statements wrote. Those may
 * have committed long ago, or another run of the file may have come between, and the statement's
 * key would then be spent on that run's rows.
 */
final class EarlierSteps {
  private final MayflyClient client;
  private final SqlFile file;
  private final int place;
  private final Planning planning;

  /** What has filled each name, since it was last given to an entry. */
  private final Map<EntryName, List<Step>> fills = new HashMap<>();

  private record Step(int place, Script script) {
    Statement.Change change() {
      return (Statement.Change) script.statement();
    }
  }

  /** For the statement at a place. */
  EarlierSteps(Planning planning, SqlFile file, int place) {
    this.planning = planning;
    client = planning.client();
    this.file = file;
    this.place = place;
    for (int earlier = 0; earlier < place && file.sessionAt(place).key() != null; earlier++) {
      for (Script step : file.stepsAt(earlier)) {
        follow(new Step(earlier, step));
      }
    }
  }

  private void follow(Step step) {
    Statement.Change change = step.change();
    EntryName name = SqlFile.nameOf(change.target());
    if (change instanceof Statement.Rename && change.target().kind() != Target.Kind.SCHEMA) {
      fills.putIfAbsent(name, new ArrayList<>(List.of(step)));
    }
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
        require(
            isStillOf(step, entry, catalog),
            entry,
            "is not known to be the one that an earlier statement left there");
        needed.add(step.place());
      }
      List<Step> writes =
          steps.stream().filter(step -> !(step.change() instanceof Statement.Rename)).toList();
      require(
          writes.isEmpty()
              || hasItsRows(entry, writes, renamed.contains(read) ? List.of() : queries, catalog),
          entry,
          "has other rows than those that an earlier statement wrote");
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
    } else if (step.change() instanceof Statement.Rename rename) {
      return hasMoved(rename, Objects.requireNonNull(commit.job()), entry);
    }
    return commit.written().isEmpty() || versionsIn(commit, entry).findAny().isPresent();
  }

  /** No commit says which entry a rename moved, so this is known only while its job can be read. */
  private boolean hasMoved(Statement.Rename rename, String job, CatalogEntry entry)
      throws IOException {
    try {
      EarlierTry sent = Replanning.earlierTry(client, job);
      return NewerWork.idFound(sent, SqlFile.nameOf(rename.target()))
          .map(entry.id()::equals)
          .orElse(rename.ifExists() && sent.hasNotes());
    } catch (RefusedException e) {
      return switch (e.refusal().reason()) {
        case NOT_FOUND, EXPIRED, FORBIDDEN -> false;
        default -> throw e;
      };
    }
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
    // Rows that go back into their own table are checked by whichever statement takes them from
    // there.
    boolean staysThere =
        file.changesAt(place).stream()
            .allMatch(
                change ->
                    change instanceof Statement.RowChange
                        && OwnDrops.concerns(change, entry.name()));
    List<OwnRows.Claim> claims = claims(entry, steps, staysThere, catalog);
    if (staysThere && claims.isEmpty()) {
      return true;
    }
    long written =
        steps.stream()
            .filter(
                step ->
                    !(step.change() instanceof Statement.Delete
                        || step.change() instanceof Statement.AlterTable))
            .map(this::commitOf)
            .distinct()
            .mapToLong(commit -> Objects.requireNonNullElse(commit.rows(), 0L))
            .sum();
    var own = new OwnRows(withDefinitions(versions, steps, entry), folders, claims);
    return !new Disturbances(
            catalog.table(entry),
            own,
            written,
            query -> new Statements(client).count(query, Read.of(entry)))
        .concern(queries, staysThere);
  }

  private List<OwnRows.Claim> claims(
      CatalogEntry entry, List<Step> steps, boolean onlyEarlier, CatalogReader catalog)
      throws IOException {
    List<Script> later =
        IntStream.range(place, onlyEarlier ? place : file.size())
            .boxed()
            .flatMap(at -> file.stepsAt(at).stream())
            .filter(
                step ->
                    OwnDrops.concerns((Statement.Change) step.statement(), entry.name())
                        || (step.statement() instanceof Statement.Rename rename
                            && SqlFile.nameOf(rename.to()).equals(entry.name())))
            .toList();
    // What other statements read is no input of this one.
    return planning.run(
        catalog.storage().aside(),
        aside -> {
          var claims = new Claims(aside, catalog.table(entry));
          List<OwnRows.Claim> earlier = claims.ofEarlier(steps.stream().map(Step::script).toList());
          return Stream.concat(earlier.stream(), claims.ofLater(later).stream()).toList();
        });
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
    Predicate<Step> isUnnamed = step -> versionsIn(commitOf(step), entry).findAny().isEmpty();
    long unnamed =
        steps.stream()
            .dropWhile(step -> isUnnamed.test(step) && !OwnDrops.creates(step.change()))
            .filter(step -> isUnnamed.test(step) && alwaysMakesAVersion(step.change()))
            .map(Step::place)
            .distinct()
            .count();
    return hasUpkeep && entry.version() - versions.getFirst() < versions.size() + unnamed
        ? LongStream.rangeClosed(versions.getFirst(), entry.version()).boxed().toList()
        : versions;
  }

  /** A change of columns that may find nothing to do names its version if it has made one. */
  private static boolean alwaysMakesAVersion(Statement.Change change) {
    if (change instanceof Statement.AlterTable alter) {
      return switch (alter.alteration()) {
        case Alteration.AddColumn add -> !add.ifNotExists();
        case Alteration.DropColumn drop -> !drop.ifExists();
        case Alteration.RenameColumn rename -> !rename.ifExists();
        case Alteration.Execute _ -> false;
        default -> true;
      };
    }
    return change instanceof Statement.Comment;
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
          "statement %d of this file reads %s, which %s under the key '%s', so it could take another run's rows. Send what is missing under a new key, with statements that empty and fill %2$s"
              .formatted(place + 1, entry.name(), how, file.sessionAt(0).key()));
    }
  }
}
