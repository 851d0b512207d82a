package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CommitId;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Storage for a walk of one entry's copies. Each copy names the next, so the walk would wait for
 * every read. This reads several at once, from a list of those that it will probably ask for.
 */
final class CopiesAhead implements EntryCopies.Storage {
  private final EntryCopies.Storage storage;
  private final List<CommitId> expected;
  private final Map<Effect.StorageWork, Event.ChoreResult> ready = new HashMap<>();
  private int next;

  /** The commits are in the order of the walk, which may go on past them. */
  CopiesAhead(EntryCopies.Storage storage, List<CommitId> expected) {
    this.storage = storage;
    this.expected = expected;
  }

  @Override
  public void run(Effect.StorageWork work, Consumer<Event.ChoreResult> then) {
    Event.ChoreResult known = ready.remove(work);
    if (known != null) {
      then.accept(known);
    } else if (next < expected.size() && work.equals(readOf(expected.get(next)))) {
      List<CommitId> batch =
          expected.subList(next, Math.min(expected.size(), next + CopyChain.READ_AT_ONCE));
      next += batch.size();
      ready.clear();
      Steps.forAll(batch, this::fetch, () -> run(work, then));
    } else {
      storage.run(work, then);
    }
  }

  private void fetch(CommitId commit, Runnable then) {
    storage.run(
        readOf(commit),
        result -> {
          ready.put(readOf(commit), result);
          then.run();
        });
  }

  private static Effect.Get readOf(CommitId commit) {
    return new Effect.Get(CatalogObjects.copyKey(commit), CatalogObjects.MOST_BYTES);
  }
}
