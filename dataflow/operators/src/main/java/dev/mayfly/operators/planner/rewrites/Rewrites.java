package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Effort;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.inputs.ColumnReads;
import dev.mayfly.operators.planner.inputs.FolderFilters;
import dev.mayfly.operators.planner.inputs.Listings;
import dev.mayfly.operators.planner.inputs.Previews;
import dev.mayfly.operators.planner.inputs.TextUses;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The passes that a plan goes through before it is cut into stages, in their order. */
public final class Rewrites {
  /** Joins of less than this part of a cheap exchange are quick in any order. */
  private static final int SMALL_PARTS = 16;

  private final Sizes sizes;
  private final Costs costs;
  private final Listings listings;
  private @Nullable ColumnReads needed;

  public Rewrites(Sizes sizes, Costs costs, Listings listings) {
    this.sizes = sizes;
    this.costs = costs;
    this.listings = listings;
  }

  /** The passes that need no listing. */
  public static Plan typed(Plan written, Previews previews) {
    return JsonTyping.apply(TextUses.apply(Plans.byPieces(Repeats.apply(written), previews::note)));
  }

  /** The rest, for a plan on which the listings have started. */
  public Plan apply(Plan typed) {
    return finish(new Sharing(this::cost).apply(Plans.byPieces(typed, KnownCounts::apply)));
  }

  public static Plan withFiltersOnScans(Plan plan) {
    return Plans.byPieces(plan, piece -> FolderFilters.apply(FilterPushdown.apply(piece)));
  }

  private Plan finish(Plan given) {
    Plan plan = withFiltersOnScans(given);
    startFooters(plan);
    plan = ColumnPruning.apply(Plans.byPieces(plan, new JoinOrder(sizes)::apply));
    plan = Plans.byPieces(plan, new OuterJoins(sizes, costs, this::isParquet)::apply);
    plan = Plans.byPieces(plan, new JoinRewrites(sizes)::apply);
    // This comes late, since no filter moves through a key that an aggregate shows.
    plan = ColumnPruning.apply(ShownKeys.withSignedZeros(plan));
    return JsonPaths.apply(ColumnPruning.apply(EarlyExtraction.apply(plan, sizes)));
  }

  /** Footers take a round trip, which pays only where large inputs are joined and filtered. */
  private void startFooters(Plan plan) {
    List<Plan> steps = Plans.steps(plan);
    if (steps.stream().anyMatch(Plan.Filter.class::isInstance)
        && steps.stream()
            .anyMatch(
                step ->
                    step instanceof Plan.Join
                        && Plans.inputs(step).stream()
                            .anyMatch(
                                side -> sizes.bytes(side) > costs.guessedBytes() / SMALL_PARTS))) {
      Plans.scans(plan).forEach(listings::startFooters);
    }
  }

  /** The first plan that it is asked about is the one as written, and no other may read more. */
  private double cost(Plan plan) {
    Plan finished = finish(plan);
    needed = needed == null ? new ColumnReads(listings, finished) : needed;
    return needed.cover(finished) && sizes.allowsItsSharing(finished)
        ? Effort.of(finished, sizes, costs, this::isParquet)
        : Double.POSITIVE_INFINITY;
  }

  /** A table's files are nearly always of one kind, and a mistake costs only time. */
  private boolean isParquet(Plan.Scan scan) {
    TableOptions options = TableOptions.parse(scan.options());
    return listings.files(scan).stream()
        .filter(FolderFilters.of(scan, options))
        .limit(1)
        .anyMatch(file -> FileKind.of(file, options).syntax() == FileKind.Syntax.PARQUET);
  }
}
