package dev.mayfly.operators.reuse;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.FolderColumns;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.StoredSegment;
import dev.mayfly.operators.planner.PlanInputs;
import dev.mayfly.operators.planner.plans.PartStep;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.table.NumberedScan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The plan of one refresh. A stored part counts only if the same steps would read the same files. A
 * clock is a constant in the plan, so it changes one of those unless it only chose the files.
 */
public final class Reuse {
  /** Parts are not worth keeping if they take more than their table's size divided by this. */
  private static final int LEAST_SHRINKING = 4;

  /** Parts up to this size cost too little to be given up. */
  private static final long HARMLESS_BYTES = 256 << 20;

  private static final String SMALL_SIDE = "it is the smaller side of a join";

  private static final String RARE_KEY =
      "a JSON key may be in none of the files that are left. Setting missing_columns = 'null' would"
          + " allow that";

  /** So many of a table's last parts are looked into for its columns. */
  private static final int PREVIEWED_PARTS = 3;

  /** Each ends a file of the view, in each partition. */
  private static final int MOST_NEW_LAYERS = 64;

  private final PlanInputs inputs;
  private final StoredParts earlier;
  private final String whyNone;
  private final Map<FilteredScan, TableParts> tables = new HashMap<>();
  private final Map<Plan, Plan> shared = new HashMap<>();
  private final List<StoredParts.Cut> cuts = new ArrayList<>();
  private final List<TableUse> uses = new ArrayList<>();
  private final String fingerprint;
  private final Plan plan;
  private final boolean isArranged;
  private String rowSteps = "";
  private List<Layer> layers = List.of();

  /**
   * Rewrites a plan that the planner's other passes have finished with.
   *
   * @param earlier from a refresh on this release, with the same parameters and time zone
   * @param whyNone ends the phrase "no parts are reused, since", for a cut that it lacks
   * @param isArranged whether rows are sorted on their way to the view's writers
   */
  public Reuse(
      Plan whole, PlanInputs inputs, StoredParts earlier, String whyNone, boolean isArranged) {
    this.isArranged = isArranged;
    this.inputs = inputs;
    this.earlier = earlier;
    this.whyNone = whyNone;
    fingerprint = fingerprint(whole, this::withItsFiles);
    RowSteps rows = RowSteps.of(whole, join -> !JoinPath.isLargerOnTheRight(join, inputs));
    plan = rows != null && suitsLayers(rows) ? inLayers(rows) : rewrite(whole, null);
  }

  private Object withItsFiles(FilteredScan source) {
    return List.of(
        source.reading(), partsOf(source).parts().stream().map(TableParts.Part::digest).toList());
  }

  /**
   * Whether the plan gives only the rows that the view lacks, each followed by its layer's number.
   */
  public boolean hasLayers() {
    return !rowSteps.isEmpty();
  }

  /** Filtered rows are better kept before a join, since they outlast a change of its other side. */
  private boolean suitsLayers(RowSteps rows) {
    return whyReadWhole(rows.source().scan()) == null
        && (rows.otherSides().isEmpty() || !isFiltered(rows.source()));
  }

  private Plan inLayers(RowSteps rows) {
    Plan.Scan scan = rows.source().scan();
    TableParts now = partsOf(rows.source());
    // The scan will see only the new files.
    now.parts().forEach(part -> TableFiles.refuseCompressedCopies(part.files()));
    List<Plan> others = rows.otherSides();
    rowSteps =
        fingerprint(rows.plan(), FilteredScan::reading) + fingerprint(others, this::withItsFiles);
    boolean isSame = rowSteps.equals(earlier.rowSteps());
    // A join may mix the rows of its input's files, which then only a sort would part.
    boolean mixes =
        !isArranged && Plans.steps(rows.plan()).stream().anyMatch(Plan.Join.class::isInstance);
    int mostNew = mixes ? 1 : MOST_NEW_LAYERS;
    var changes = new LayerChanges(now, isSame ? earlier.layers() : List.of(), mostNew, inputs);
    boolean unsure =
        changes.kept > 0
            && !hasEveryColumn(scan, now, changes.kept == earlier.layers().size(), earlier.data());
    changes = unsure ? new LayerChanges(now, List.of(), mostNew, inputs) : changes;
    String why =
        others.isEmpty() || earlier.rowSteps().isEmpty()
            ? whyNone
            : "its plan, or a table that it joins, has changed";
    uses.add(changes.describe(scan.location(), unsure ? RARE_KEY : isSame ? null : why));
    layers = changes.layers;
    Plan numbered =
        numbered(
            scan,
            changes.toRead,
            new NumberedScan.Parts(now.depth(), changes.numbers, changes.kept > 0));
    return rows.carrying(numbered, join -> rewrite(join.right(), rightSide(join)));
  }

  /** Some parts of the last table that was used, with a number after each row. */
  private Plan numbered(Plan.Scan scan, List<TableParts.Part> parts, NumberedScan.Parts numbers) {
    return Steps.addColumn(
        Steps.note(scan.withIndex(new ChosenParts(scan, parts)), uses.getLast().note()),
        numbers,
        Type.INTEGER);
  }

  public Plan plan() {
    return plan;
  }

  /** What the refresh will leave, still without its segments. */
  public StoredParts parts() {
    return new StoredParts(fingerprint, List.copyOf(cuts), rowSteps, layers);
  }

  public List<TableUse> uses() {
    return List.copyOf(uses);
  }

  /** Whether the earlier refresh had the same plan and read the same files. */
  public boolean changesNothing() {
    return fingerprint.equals(earlier.fingerprint());
  }

  private static String fingerprint(Object steps, Function<FilteredScan, Object> standIn) {
    return Fingerprint.of(
        steps,
        value -> {
          FilteredScan source = value instanceof Plan step ? FilteredScan.of(step) : null;
          return source == null ? value : standIn.apply(source);
        });
  }

  private TableParts partsOf(FilteredScan source) {
    return tables.computeIfAbsent(source, _ -> TableParts.of(source, inputs));
  }

  /** Rewrites a step, given why a later step has no use for parts of its rows, if that is so. */
  private Plan rewrite(Plan step, @Nullable String whyNot) {
    RowSteps rows = RowSteps.of(step);
    if (rows != null) {
      try {
        return whyNot == null ? keepRows(rows) : inFull(rows, whyNot);
      } catch (NotCovered e) {
        return inFull(rows, e.reason);
      }
    }
    return switch (step) {
      case Plan.Aggregate aggregate -> aggregate(aggregate);
      case Plan.Shared once -> {
        if (!shared.containsKey(once)) {
          shared.put(once, new Plan.Shared(rewrite(once.input(), whyNot)));
        }
        yield Objects.requireNonNull(shared.get(once));
      }
      case Plan.Sort sort when sort.keepsTableOrder() -> {
        // The compiler must find the scan as it is, so its stage gets no note.
        var _ =
            inFull(
                Objects.requireNonNull(RowSteps.of(sort.input())), "a LIMIT takes its first rows");
        yield sort;
      }
      case Plan.Join join -> {
        boolean swapped = JoinPath.isLargerOnTheRight(join, inputs);
        yield new Plan.Join(
            rewrite(join.left(), swapped ? SMALL_SIDE : whyNot),
            rewrite(join.right(), swapped ? whyNot : rightSide(join)),
            join.kind(),
            join.keys(),
            join.condition(),
            join.strategy());
      }
      default -> Plans.mapInputs(step, input -> rewrite(input, whyNot));
    };
  }

  private static String rightSide(Plan.Join join) {
    return join.kind() == Plan.JoinKind.INNER
        ? SMALL_SIDE
        : "an outer join or a subquery looks rows up in it";
  }

  private Plan aggregate(Plan.Aggregate aggregate) {
    SplitAggregate split;
    Plan states;
    try {
      JoinPath path = JoinPath.of(aggregate.input(), inputs);
      split = new SplitAggregate(aggregate, path, partitionColumns(path.rows().source()));
      states = keep(path.rows(), split.inner(), split.bucketKeys(inputs));
    } catch (NotCovered e) {
      return Plans.mapInputs(aggregate, input -> rewrite(input, e.reason));
    }
    return split.finish(states, join -> rewrite(join.right(), rightSide(join)));
  }

  private IntPredicate partitionColumns(FilteredScan source) {
    FileIndex index = source.scan().index();
    if (index != null) {
      return index.partitionColumns()::contains;
    }
    Set<Integer> named =
        partsOf(source).parts().stream()
            .flatMap(part -> FolderColumns.pairs(part.name()).stream())
            .map(pair -> source.scan().table().find(pair.getKey()))
            .collect(Collectors.toSet());
    return named::contains;
  }

  private boolean isFiltered(FilteredScan source) {
    return source.conditions().stream()
        .anyMatch(each -> !inputs.filesThatMayFail(source.scan(), each).isEmpty());
  }

  private @Nullable String whyReadWhole(Plan.Scan scan) {
    if (TableOptions.parse(scan.options()).maxBadRecords().allowsAny()) {
      return "its limit on bad records counts all of its files together";
    }
    return inputs.comparesFiles(scan)
        ? "its nested values are spelled as JSON by comparing all of its files"
        : null;
  }

  private Plan keepRows(RowSteps rows) {
    if (!isFiltered(rows.source())) {
      throw new NotCovered("no filter or grouping makes its rows fewer");
    }
    List<Integer> columns = IntStream.range(0, rows.plan().schema().size()).boxed().toList();
    return Plans.select(keep(rows, null, columns), columns);
  }

  /** The rows of all parts, or their groups' states, with each part's number. */
  private Plan keep(RowSteps rows, @Nullable InnerGrouping inner, List<Integer> bestKeys) {
    Plan.Scan scan = rows.source().scan();
    String whyWhole = whyReadWhole(scan);
    if (whyWhole != null) {
      throw new NotCovered(whyWhole);
    }
    TableParts now = partsOf(rows.source());
    String steps =
        fingerprint(
            inner == null ? rows.plan() : List.of(rows.plan(), inner.keys(), inner.aggregations()),
            FilteredScan::reading);
    StoredParts.Cut found = storedFor(steps, now);
    boolean unsure = found != null && !hasEveryColumn(scan, now, found);
    StoredParts.Cut old = unsure ? null : found;
    PartChanges changes = new PartChanges(now, old == null ? List.of() : old.parts());
    List<StoredSegment> stored = old == null || changes.reused() == 0 ? List.of() : old.segments();
    List<Integer> by = old == null || stored.isEmpty() ? bestKeys : old.by();
    uses.add(changes.describe(scan.location(), unsure ? RARE_KEY : old == null ? whyNone : null));

    Plan numbered =
        numbered(
            scan,
            changes.toRead,
            new NumberedScan.Parts(now.depth(), changes.numbers, changes.reused() > 0));
    Plan input = inner == null ? rows.carrying(numbered) : inner.inputFrom(rows.carrying(numbered));
    Grouping grouping = inner == null ? null : inner.grouping();
    int column = inner == null ? input.schema().size() - 1 : inner.keys().size();
    PartStep step = new PartStep.Keep(cuts.size(), grouping, column, by, stored, changes.wanted());
    cuts.add(new StoredParts.Cut(steps, by, changes.parts, List.of(), false));
    return new Plan.Internal(
        input, grouping == null ? input.schema() : Steps.schemaOf(grouping.stateTypes()), step);
  }

  /**
   * A query fails on a column that no JSON object has, and only a job that reads all parts can
   * tell. The last refresh has shown each column, if it had rows and all of its parts are still
   * there.
   */
  private boolean hasEveryColumn(Plan.Scan scan, TableParts now, StoredParts.Cut old) {
    int reused = new PartChanges(now, old.parts()).reused();
    return reused == 0 || hasEveryColumn(scan, now, reused == old.parts().size(), old.segments());
  }

  private boolean hasEveryColumn(
      Plan.Scan scan, TableParts now, boolean keepsAll, List<StoredSegment> stored) {
    return (keepsAll
            && !inputs.usesFields(scan)
            && stored.stream().anyMatch(segment -> segment.rows() > 0))
        || now.parts().reversed().stream()
            .limit(PREVIEWED_PARTS)
            .anyMatch(part -> inputs.showEveryColumn(scan, part.files()));
  }

  /** Two cuts may differ only in their conditions, so it takes the one that spares the most. */
  private StoredParts.@Nullable Cut storedFor(String steps, TableParts now) {
    StoredParts.Cut best =
        earlier.cuts().stream()
            .filter(cut -> cut.plan().equals(steps))
            .max(Comparator.comparingInt(cut -> new PartChanges(now, cut.parts()).reused()))
            .orElse(null);
    if (best != null && (best.givenUp() || isTooLarge(best))) {
      cuts.add(new StoredParts.Cut(steps, List.of(), List.of(), List.of(), true));
      throw new NotCovered("its parts were once too large to save any work");
    }
    return best;
  }

  private static boolean isTooLarge(StoredParts.Cut cut) {
    long read = cut.parts().stream().mapToLong(StoredParts.Part::bytes).sum();
    return cut.segments().stream().mapToLong(StoredSegment::size).sum()
        > Math.max(HARMLESS_BYTES, read / LEAST_SHRINKING);
  }

  private Plan inFull(RowSteps rows, String why) {
    TableParts all = partsOf(rows.source());
    String note = "read in full, since " + why;
    uses.add(
        new TableUse(rows.source().scan().location(), 0, all.parts().size(), 0, all.bytes(), note));
    return Steps.note(rows.plan(), note);
  }
}
