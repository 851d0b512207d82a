package dev.mayfly.statements;

import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.statements.plan.StatementPlanner;
import dev.mayfly.statements.plan.UsedNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the earlier statements of a file would read now. They are repeats, which look at no input,
 * so the retry of the file's query compares this for them. The clock and the file's own tables
 * don't count. Nor do the versions at the query's own output path, since the leader checks that the
 * newest was made from the key's result.
 */
record EarlierInputs(Planning planning, List<Script> steps, String output) {
  /** One input, by the versions of its tables and by what those hold. */
  private record Input(String versions, String contents) {
    Input(String either) {
      this(either, either);
    }
  }

  void noteIn(StoreCatalog storage) throws IOException {
    List<Input> inputs = new ArrayList<>();
    for (Script step : steps) {
      if (namesATemporaryTable(step) || !addInputsOf(step, storage, inputs)) {
        for (Script part : tableByTable(step)) {
          if (!addInputsOf(part, storage, inputs)) {
            // That is no change if it was so the first time too, since the file drops that table.
            inputs.add(new Input("unreadable"));
          }
        }
      }
    }
    storage.willFollow(
        inputs.stream().map(Input::versions).toList(),
        inputs.stream().map(Input::contents).toList());
  }

  private boolean addInputsOf(Script step, StoreCatalog storage, List<Input> inputs)
      throws IOException {
    try {
      inputs.addAll(planning.run(storage.aside(), catalog -> of(step, catalog)));
      return true;
    } catch (SqlException | BadInputException e) {
      return false;
    }
  }

  private static boolean namesATemporaryTable(Script step) {
    return !step.settings().temporary().isEmpty()
        && UsedNames.in(step).read().stream().anyMatch(table -> table.name().isTemporary());
  }

  /** A step that reads a table which has gone counts as reading all of each other that it names. */
  private static List<Script> tableByTable(Script step) {
    List<TableName> named = UsedNames.in(step).read().stream().map(TableReference::name).toList();
    Stream<String> declared =
        step.tables().keySet().stream()
            .filter(
                name ->
                    step.ownWords().stream()
                        .anyMatch(
                            word ->
                                word.equalsIgnoreCase(name)
                                    || word.equalsIgnoreCase(Tokens.quoteName(name))))
            .map(Tokens::quoteName);
    return Stream.concat(
            declared, named.stream().filter(name -> !name.isTemporary()).map(TableName::quoted))
        .map(
            name ->
                new Script(
                    step.tables(),
                    new Statement.Query(QueryText.of("SELECT * FROM " + name)),
                    step.place(),
                    step.settings(),
                    List.of(),
                    List.of()))
        .toList();
  }

  private List<Input> of(Script step, CatalogReader catalog) throws IOException {
    StatementPlanner.Source source =
        new StatementPlanner(step, catalog, catalog.storage()::columns, List::of)
            .source()
            .orElse(null);
    if (source == null) {
      return step.statement() instanceof Statement.CreateExternalTable create && isDropped(create)
          ? filesOf(create, catalog.storage().aside())
          : List.of();
    }
    StoreCatalog found = catalog.storage().aside();
    for (Read read : source.reads()) {
      CatalogEntry entry = catalog.entry(read).orElse(null);
      if (entry != null && entry.name().catalog() == null && !isWritten(entry.name())) {
        catalog.noteIn(found, entry, read);
      }
    }
    catalog.outsideVersions(this::isWritten).forEach(version -> found.willRead(List.of(version)));
    for (Plan.Scan scan : Planner.scansOf(source.rows())) {
      if (scan.index() == null) {
        Plan rows =
            new Plan.Filter(
                new Plan.Scan(scan.location(), scan.table(), scan.options()),
                Exprs.and(scan.conditions()));
        var _ = Planner.plan(LocalRun.asParquet(rows), found);
      }
    }
    String own = OutputPaths.normalise(output);
    Stream<String> versions =
        found.outputsRead().stream()
            .filter(key -> !ManifestKey.parse(key).orElseThrow().path().equals(own));
    return inputsOf(found.inputListing(), versions);
  }

  private static List<Input> inputsOf(InputListing listing, Stream<String> outputs) {
    return Stream.concat(
            Stream.of(new Input(listing.text(), listing.textByHeads())),
            outputs.sorted().map(Input::new))
        .toList();
  }

  private boolean isDropped(Statement.Change made) {
    return steps.stream()
        .anyMatch(
            step ->
                step.statement() instanceof Statement.Drop drop
                    && drop.target().name().equals(made.target().name()));
  }

  /** No later step can be planned with that table any more. */
  private static List<Input> filesOf(Statement.CreateExternalTable create, StoreCatalog found)
      throws IOException {
    var _ = found.survey(create.table().location(), Catalog.HiddenFiles.AUTO, FolderChoice.ALL);
    return inputsOf(found.inputListing(), found.outputsRead().stream());
  }

  private boolean isWritten(EntryName name) {
    return steps.stream()
        .anyMatch(
            step -> UsedNames.nameOf(((Statement.Change) step.statement()).target()).equals(name));
  }
}
