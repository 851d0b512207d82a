package dev.mayfly.tables;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.commit.SourceKeys;
import dev.mayfly.tables.scan.SnapshotIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the join of a MERGE, and adds what measures its source's keys, and what drops the table's
 * other rows as they are scanned.
 *
 * @param changes the same rows as before, from a source that is computed once
 * @param keys at most one row, from {@link SourceKeys}
 */
record MergeSource(Plan changes, Plan keys) {
  private static final Set<Type.Kind> ORDERED =
      EnumSet.of(
          Type.Kind.INTEGER,
          Type.Kind.BIGINT,
          Type.Kind.DECIMAL,
          Type.Kind.DATE,
          Type.Kind.TIMESTAMP,
          Type.Kind.VARCHAR);

  /** The source's and the table's side of an equality. Their types may differ. */
  private record Key(Expr left, Expr right) {}

  /** Gives nothing unless all the table's rows reach the result through one join with such keys. */
  static Optional<MergeSource> of(Plan changes) {
    return switch (changes) {
      case Plan.Project _, Plan.Filter _ ->
          of(Plans.inputs(changes).getFirst())
              .map(
                  below ->
                      new MergeSource(Plans.mapInputs(changes, _ -> below.changes), below.keys));
      case Plan.Join join when !readsRowIds(join.left()) -> ofJoin(join);
      default -> Optional.empty();
    };
  }

  /** For any other MERGE, the same changes, from a scan that drops what its join would. */
  static Plan withoutUnmatched(Plan changes) {
    return Plans.rewriteSteps(
        changes,
        step ->
            step instanceof Plan.Join join
                    && !readsRowIds(join.left())
                    && readsRowIds(join.right())
                    && !sieveKeys(join).isEmpty()
                ? over(Planner.computedOnce(join.left()), join)
                : null);
  }

  private static boolean readsRowIds(Plan plan) {
    return Plans.steps(plan).stream().anyMatch(MergeSource::hasRowIds);
  }

  /** The changes, and one row more whose path is the condition on the keys. */
  Plan changesAndKeys() {
    List<Expr> row = new ArrayList<>();
    changes.schema().types().forEach(type -> row.add(new Expr.Literal(null, type)));
    row.set(0, Exprs.column(keys.schema(), 0));
    return new Plan.UnionAll(
        List.of(changes, new Plan.Project(keys, row, Plans.names(changes.schema()))));
  }

  private static Optional<MergeSource> ofJoin(Plan.Join join) {
    List<Key> keys =
        equalities(join)
            .filter(key -> ORDERED.contains(key.left().type().kind()))
            .filter(key -> Plans.cannotFail(key.left()))
            .toList();
    OverScan target =
        OverScan.of(join.right(), keys.stream().map(Key::right).toList()).orElse(null);
    if (keys.isEmpty() || target == null || !hasRowIds(target.scan())) {
      return Optional.empty();
    }
    Plan source = Planner.computedOnce(filteredSource(join));

    List<Aggregation> bounds = new ArrayList<>();
    for (Key key : keys) {
      bounds.add(Aggregation.of(Aggregation.Function.MIN, key.left()));
      bounds.add(Aggregation.of(Aggregation.Function.MAX, key.left()));
    }
    return Optional.of(
        new MergeSource(
            over(source, join),
            new Plan.FlatMap(
                new Plan.Aggregate(
                    source, List.of(), bounds, Collections.nCopies(bounds.size(), "bound")),
                new SourceKeys(
                    target.values(), keys.stream().map(key -> key.left().type()).toList()),
                Schema.of(new Schema.Column("condition", Type.VARCHAR)))));
  }

  private static Plan over(Plan source, Plan.Join join) {
    return new Plan.Join(
        source,
        matchedBy(source, join),
        join.kind(),
        join.keys(),
        join.condition(),
        join.strategy());
  }

  /**
   * The keys by which to drop the table's rows early. The planner does that for an inner join. One
   * that keeps every row of the source builds its table from the other side, and would store it
   * all.
   */
  private static List<Key> sieveKeys(Plan.Join join) {
    return equalities(join)
        .filter(key -> join.kind() != Plan.JoinKind.INNER)
        .filter(key -> Plans.cannotFail(key.left()) && Plans.cannotFail(key.right()))
        .toList();
  }

  /** The table's rows that have those keys of some row of the source. */
  private static Plan matchedBy(Plan source, Plan.Join join) {
    List<Key> keys = sieveKeys(join);
    if (keys.isEmpty()) {
      return join.right();
    }

    int width = join.right().schema().size();
    List<Expr> same =
        keys.stream()
            .<Expr>map(
                key ->
                    new Expr.Compare(
                        Expr.Comparison.EQUAL,
                        key.right(),
                        Plans.renumber(key.left(), at -> at + width)))
            .toList();
    return new Plan.Join(
        join.right(),
        source,
        Plan.JoinKind.SEMI,
        List.of(),
        Exprs.and(same),
        Plan.JoinStrategy.AUTO);
  }

  private static Stream<Key> equalities(Plan.Join join) {
    int width = join.left().schema().size();
    return Exprs.conjuncts(join.condition()).stream()
        .flatMap(
            each ->
                each instanceof Expr.Compare(var kind, Expr one, Expr other)
                        && kind == Expr.Comparison.EQUAL
                    ? Stream.concat(key(one, other, width), key(other, one, width))
                    : Stream.of());
  }

  private static Stream<Key> key(Expr ofSource, Expr ofTable, int width) {
    return Exprs.columns(List.of(ofSource)).length() <= width
            && Exprs.columns(List.of(ofTable)).nextSetBit(0) >= width
        ? Stream.of(new Key(ofSource, Plans.renumber(ofTable, at -> at - width)))
        : Stream.of();
  }

  /** No filter moves into rows that are shared, so those of ON go there first. */
  private static Plan filteredSource(Plan.Join join) {
    List<Expr> own =
        Exprs.conjuncts(join.condition()).stream()
            .filter(each -> Exprs.columns(List.of(each)).length() <= join.left().schema().size())
            .filter(Plans::cannotFail)
            .toList();
    return join.kind() == Plan.JoinKind.INNER && !own.isEmpty()
        ? new Plan.Filter(join.left(), Exprs.and(own))
        : join.left();
  }

  static boolean hasRowIds(Plan step) {
    return step instanceof Plan.Scan scan
        && scan.index() instanceof SnapshotIndex index
        && index.fields().contains(StoredField.PATH);
  }
}
