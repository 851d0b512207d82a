package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.UsedFields;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.inputs.FolderFilters;
import dev.mayfly.operators.planner.inputs.Listings;
import dev.mayfly.operators.planner.inputs.Previews;
import dev.mayfly.operators.planner.inputs.Scans;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;
import java.util.function.Predicate;

/** What the planner knows of a plan's tables, for a {@link LastRewrite}. */
public final class PlanInputs {
  private final Listings listings;
  private final Previews previews;
  private final Sizes sizes;

  PlanInputs(Listings listings, Previews previews, Sizes sizes) {
    this.previews = previews;
    this.listings = listings;
    this.sizes = sizes;
  }

  /** Roughly what a plan yields, as bytes of text. */
  public long bytes(Plan plan) {
    return sizes.bytes(plan);
  }

  /** Whether a plan yields so little that every task may as well read it. */
  public boolean isTrivial(Plan plan) {
    return sizes.isTrivial(plan);
  }

  /** The files that a scan reads. */
  public List<InputFile> files(Plan.Scan scan) {
    return listings.files(scan).stream().filter(inFolders(scan)).toList();
  }

  /** The same entries, with its files in the place of each chosen run. */
  public List<InputFile> spelledOut(List<InputFile> entries, Predicate<InputFile> chosen) {
    return listings.spelledOut(entries, chosen);
  }

  /** Those of them that may have a row for which a condition on the table is not true. */
  public List<InputFile> filesThatMayFail(Plan.Scan scan, Expr condition) {
    List<Expr> fails =
        List.of(
            new Expr.Logic(
                Expr.Connective.OR, List.of(new Expr.Not(condition), new Expr.IsNull(condition))));
    return scan.index() == null
        ? files(scan).stream().filter(inFolders(scan.withConditions(fails))).toList()
        : files(scan.withConditions(Plans.concat(scan.conditions(), fails)));
  }

  private static Predicate<InputFile> inFolders(Plan.Scan scan) {
    return FolderFilters.of(scan, TableOptions.parse(scan.options()));
  }

  /** Whether some files surely have every column that a scan uses. It may read their first rows. */
  public boolean showEveryColumn(Plan.Scan scan, List<InputFile> files) {
    return previews.showsEveryColumn(Scans.unfiltered(scan), files);
  }

  /** Whether a scan uses a field of a row, which a job can succeed without having met. */
  public boolean usesFields(Plan.Scan scan) {
    return !UsedFields.of(Scans.unfiltered(scan)).isEmpty();
  }

  /** Whether the text that a scan makes of a file's nested values may depend on its other files. */
  public boolean comparesFiles(Plan.Scan scan) {
    return previews.survey(scan, files(scan), listings.files(scan)).get().values().stream()
        .anyMatch(shape -> !shape.isPlain());
  }
}
