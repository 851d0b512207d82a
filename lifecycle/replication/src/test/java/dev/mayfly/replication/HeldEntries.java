package dev.mayfly.replication;

import java.lang.reflect.Field;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * A batch's entries, which stop their reader at its first look after it has let go of a lock. Ratis
 * has no hook at that place.
 */
final class HeldEntries extends AbstractList<LogEntryProto> {
  private final List<LogEntryProto> entries;
  private final Object lock;
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private volatile boolean checked;
  private volatile boolean held;

  private HeldEntries(List<LogEntryProto> entries, Object lock) {
    this.entries = entries;
    this.lock = lock;
  }

  /** Takes the place of the request's own list. */
  static HeldEntries of(AppendEntriesRequestProto request, Object lock)
      throws ReflectiveOperationException {
    var list = new HeldEntries(request.getEntriesList(), lock);
    Field field = AppendEntriesRequestProto.class.getDeclaredField("entries_");
    field.setAccessible(true);
    field.set(request, list);
    return list;
  }

  boolean isHeld() {
    return held;
  }

  void release() {
    released.complete(null);
  }

  @Override
  public LogEntryProto get(int index) {
    return entries.get(index);
  }

  @Override
  public int size() {
    if (Thread.holdsLock(lock)) {
      checked = true;
    } else if (checked) {
      held = true;
      released.join();
    }
    return entries.size();
  }
}
