package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.KeyTable;
import dev.mayfly.operators.hash.Partitioner;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates all of its input, in passes. Once the table is full, it keeps the groups it has and
 * spills the rows of any others to buckets by hash. Each bucket is then the input of a later pass.
 * Groups that {@link Grouping#growsWhenFull grow} can't be kept, so their table is itself spilled
 * when full, as partial states.
 */
public final class FinalAggregation implements Operator {
  private static final int BUCKETS = 8;
  private static final int CONSUMING = -1;

  /** Yields the keys and then the results, or else their partial states. */
  public record Spec(Grouping grouping, boolean yieldsStates) implements Operator.Spec {
    public Spec(Grouping grouping) {
      this(grouping, false);
    }

    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new FinalAggregation(grouping, yieldsStates, input, setup);
    }

    @Override
    public boolean needsMemory() {
      return true;
    }
  }

  private final Operator input;
  private final Setup setup;
  private final boolean keyless;
  private final boolean grows;
  private final boolean fromStates;
  private final boolean yieldsStates;
  private final SavedTable table;
  private final Partitioner partitioner;
  private final Blocks codec = new Blocks();
  private final Selection chosen = new Selection();
  private final Selection others = new Selection();
  private final Batch spilled;
  private final Batch subset;

  /** Where this pass spills. It is empty until the table is full. */
  private final List<Spool> buckets = new ArrayList<>();

  /** Earlier passes' buckets. After the first pass, the last of them is being read. */
  private final List<Spool> waiting = new ArrayList<>();

  private int pass;

  /** How many groups of this pass have been delivered, or {@link #CONSUMING}. */
  private int delivered = CONSUMING;

  private FinalAggregation(Grouping grouping, boolean yieldsStates, Operator input, Setup setup)
      throws IOException {
    this.yieldsStates = yieldsStates;
    this.input = input;
    this.setup = setup;
    this.keyless = grouping.keyTypes().isEmpty();
    this.grows = grouping.growsWhenFull();
    this.fromStates = grouping.fromStates();
    List<Type> spilledTypes = grows ? grouping.stateTypes() : grouping.inputTypes();
    this.table = new SavedTable(grouping, setup);
    this.partitioner = new Partitioner(spilledTypes, grouping.keyColumns(), BUCKETS);
    this.spilled = new Batch(spilledTypes);
    this.subset = spilled.emptyCopy();
    StateReader saved = setup.saved();
    if (saved != null) {
      pass = saved.readInt();
      delivered = saved.readInt();
      buckets.addAll(Spool.readAll(setup.context(), bucketMemory(), saved));
      waiting.addAll(Spool.readAll(setup.context(), bucketMemory(), saved));
    }
  }

  @Override
  public void save(StateWriter out) throws IOException {
    table.save(out);
    out.writeInt(pass);
    out.writeInt(delivered);
    Spool.saveAll(buckets, out);
    Spool.saveAll(waiting, out);
  }

  private long bucketMemory() {
    return setup.memory() / 2 / BUCKETS;
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (!table.reload()) {
      return NOTHING;
    }
    GroupTable groups = table.groups();
    if (delivered == CONSUMING) {
      consume(pass == 0 ? input.next(Batch.ROWS) : readSpilled());
      return NOTHING;
    }
    if (delivered < groups.size()) {
      groups.choose(chosen, delivered, wanted);
      delivered += chosen.size();
      return yieldsStates ? groups.states(chosen) : groups.results(chosen);
    }
    table.clear();
    if (waiting.isEmpty()) {
      return null;
    }
    pass++;
    delivered = CONSUMING;
    return NOTHING;
  }

  private @Nullable Batch readSpilled() throws IOException {
    byte[] block = waiting.getLast().poll();
    if (block == null) {
      waiting.removeLast();
      return null;
    }
    codec.decode(block, spilled);
    return spilled;
  }

  private void consume(@Nullable Batch batch) throws IOException {
    if (batch == null) {
      endInput();
    } else if (batch.size() > 0 && !buckets.isEmpty() && !grows) {
      addOrSpill(batch);
    } else if (batch.size() > 0) {
      boolean first = pass == 0 && table.groups().size() == 0;
      table.add(batch, fromStates || (grows && pass > 0));
      if (first) {
        makeRoom(table.groups());
      }
      // No pass could make one group smaller.
      if (table.groups().usedBytes() > setup.memory() && (!grows || table.groups().size() > 1)) {
        while (buckets.size() < BUCKETS) {
          buckets.add(new Spool(setup.context(), bucketMemory()));
        }
        spillGrowingGroups();
      }
    }
  }

  /** Growing step by step would take nearly as long as filling the table does. */
  private void makeRoom(GroupTable groups) {
    long fitting = setup.memory() * groups.size() / Math.max(1, groups.usedBytes());
    // The estimate can be a tenth too low.
    groups.expect(Math.toIntExact(Math.min(fitting, input.expectedGroups() * 9 / 8)));
  }

  private void addOrSpill(Batch batch) throws IOException {
    int[] groups = table.groups().find(batch);
    chosen.clear(batch.size());
    others.clear(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      (groups[row] == KeyTable.ABSENT ? others : chosen).add(row);
    }
    table.add(chosen.copy(batch, subset), fromStates);
    spill(others.copy(batch, subset));
  }

  private void spillGrowingGroups() throws IOException {
    if (grows && !buckets.isEmpty()) {
      GroupTable groups = table.groups();
      for (int from = 0; from < groups.size(); from += chosen.size()) {
        groups.choose(chosen, from, Batch.ROWS);
        spill(groups.states(chosen));
      }
      table.clear();
    }
  }

  private void spill(Batch batch) throws IOException {
    partitioner.deal(
        batch, pass + 1, (bucket, rows) -> buckets.get(bucket).add(codec.encode(rows, 0)));
  }

  private void endInput() throws IOException {
    if (keyless) {
      table.addEmptyGroup();
    }
    spillGrowingGroups();
    for (Spool bucket : buckets) {
      if (!bucket.isEmpty()) {
        bucket.flushOver(bucketMemory() / BUCKETS);
        waiting.add(bucket);
      }
    }
    buckets.clear();
    delivered = 0;
  }

  @Override
  public String place(int row) {
    return "the group " + table.groups().describe(chosen.rows()[row]);
  }

  @Override
  public void close() throws IOException {
    table.close();
    for (Spool bucket : waiting) {
      bucket.close();
    }
  }
}
