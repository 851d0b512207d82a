package dev.mayfly.sql.calcite;

import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** An aggregate with its sets of keys. SQL lets a set repeat, and Calcite's own node does not. */
public final class Grouped extends Aggregate {
  private final List<ImmutableBitSet> sets;

  Grouped(
      RelNode input, ImmutableBitSet keys, List<ImmutableBitSet> sets, List<AggregateCall> calls) {
    super(input.getCluster(), input.getCluster().traitSet(), List.of(), input, keys, null, calls);
    this.sets = sets;
  }

  public List<ImmutableBitSet> sets() {
    return sets;
  }

  @Override
  public Aggregate copy(
      RelTraitSet traits,
      RelNode input,
      ImmutableBitSet keys,
      @Nullable List<ImmutableBitSet> ignored,
      List<AggregateCall> calls) {
    return new Grouped(input, keys, sets, calls);
  }
}
