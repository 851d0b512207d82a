package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a series of chores on one disk, which it knows by an empty object. No marker can do that
 * while the log and the bucket disagree.
 */
final class DiskWitness {
  private final Chores chores;
  private final String key;
  private final Runnable onOtherDisk;
  private boolean dismissed;

  DiskWitness(Chores chores, long nonce, Runnable onOtherDisk) {
    this.chores = chores;
    key = Layout.witnessKey(nonce);
    this.onOtherDisk = onOtherDisk;
  }

  /** Calls back with false if that took several tries, which may have reached several disks. */
  void place(Consumer<Boolean> then) {
    chores.runForAll(
        new Effect.Put(key, ByteString.EMPTY),
        written -> then.accept(written instanceof Event.Done));
  }

  /** Once one chore has met another disk, none is tried again or calls back. */
  void run(Effect.StorageWork work, Consumer<Event.ChoreResult> then) {
    chores.runForAll(
        new Effect.BesideWitness(key, work),
        () -> !dismissed,
        result -> {
          if (result instanceof Event.OtherDisk) {
            giveUp();
          } else {
            then.accept(result);
          }
        });
  }

  /** Calls back with the keys of the objects that are missing or damaged. */
  void findAbsent(List<ObjectRef> objects, Consumer<Set<String>> then) {
    if (objects.isEmpty()) {
      then.accept(Set.of());
    } else {
      run(
          new Effect.CheckOutput("", "", false, objects),
          result -> then.accept(Set.copyOf(((Event.Checked) result).lostKeys())));
    }
  }

  /** Ends the series, since the disk is not what it was. */
  void giveUp() {
    dismiss();
    onOtherDisk.run();
  }

  void dismiss() {
    dismissed = true;
    chores.runForAll(new Effect.Delete(List.of(key)), _ -> {});
  }
}
