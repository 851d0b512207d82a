package dev.mayfly.scheduler.core.leader.tables;

import com.google.protobuf.MessageLite;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.UnfiledCommit;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.SpareCopies;
import dev.mayfly.scheduler.core.leader.history.Steps;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each served commit the objects by which it is found for good: its own copy, that one's
 * spare, and the marks of its keys. No job waits for this. Until it is logged, the commit's round
 * stays in the bucket, and the log answers for its keys.
 */
final class Filing {
  private static final int AT_ONCE = 96;

  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private @Nullable Batch batch;

  Filing(LeaderContext context, Chores chores, Vouching vouching) {
    this.context = context;
    this.chores = chores;
    this.vouching = vouching;
  }

  /** Starts on all unfiled commits, if there are any and the last batch is over. */
  void advance() {
    if ((batch == null || !batch.isCurrent())
        && vouching.trusted()
        && !context.state.catalog().unfiled().isEmpty()) {
      batch = new Batch();
      batch.start();
    }
  }

  private final class Batch {
    private final Catalog catalog = context.state.catalog();
    private final CommitId last = catalog.unfiled().getLast().getCommit().getSummary().getId();
    private final BooleanSupplier unbroken = vouching.unbroken();
    private final Map<String, MessageLite> objects = new LinkedHashMap<>();
    private boolean foundAll;

    /** An accepted loss replaces the catalog. */
    boolean isCurrent() {
      return equals(batch)
          && catalog.equals(context.state.catalog())
          && !catalog.isFiled(last)
          && unbroken.getAsBoolean();
    }

    Batch() {
      catalog.unfiled().stream().map(UnfiledCommit::getCommit).forEach(this::add);
    }

    /** No marker shows a disk that was there for one write alone, so each object is asked for. */
    void start() {
      foundAll = true;
      forEachObject(
          this::put,
          () -> vouching.markBefore(this::findAll, found -> vouching.look(() -> end(found))));
    }

    private void add(CatalogCommit commit) {
      SpareCopies.keysOf(commit.getSummary().getId()).forEach(key -> objects.put(key, commit));
      CatalogObjects.summariesOf(commit).stream()
          .filter(summary -> !summary.getKey().isEmpty())
          .forEach(
              summary ->
                  objects.put(CatalogObjects.markKey(summary.getKey(), catalog.era()), summary));
    }

    private void forEachObject(
        BiConsumer<Map.Entry<String, MessageLite>, Runnable> step, Runnable then) {
      Steps.atMost(
          AT_ONCE,
          List.copyOf(objects.entrySet()),
          (object, done) -> {
            if (isCurrent()) {
              step.accept(object, done);
            }
          },
          then);
    }

    private void put(Map.Entry<String, MessageLite> object, Runnable then) {
      chores.runForAll(
          new Effect.Put(object.getKey(), CatalogObjects.encode(object.getValue())),
          this::isCurrent,
          _ -> then.run());
    }

    private void findAll(Consumer<Boolean> then) {
      forEachObject(
          (object, done) ->
              chores.runForAll(
                  new Effect.FindKey(object.getKey()),
                  this::isCurrent,
                  result -> {
                    foundAll &= !((Event.Listed) result).keys().isEmpty();
                    done.run();
                  }),
          () -> then.accept(foundAll));
    }

    /** Another try takes no newer commits, so a store that often fails can't hold all back. */
    private void end(boolean found) {
      if (!found) {
        start();
      } else if (isCurrent()) {
        context.propose(LogRecord.newBuilder().setCatalog(CatalogStep.newBuilder().setFiled(last)));
      }
    }
  }
}
