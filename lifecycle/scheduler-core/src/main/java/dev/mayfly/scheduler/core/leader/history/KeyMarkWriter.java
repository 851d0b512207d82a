package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.ConfirmKeyMarks;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.proto.Vouch;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Stores the marks of keys that have succeeded. No job waits for this: until its mark is confirmed,
 * a success is in the log, and in its receipt if the log is lost. The writes lie between two new
 * markers, so a bucket that lacks them is noticed.
 */
public final class KeyMarkWriter {
  private static final int BETWEEN_MARKERS = 512;

  /** Few, since publishing jobs share the storage threads. */
  private static final int AT_ONCE = 4;

  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private boolean busy;

  public KeyMarkWriter(LeaderContext context, Chores chores, Vouching vouching) {
    this.context = context;
    this.chores = chores;
    this.vouching = vouching;
  }

  public void tick() {
    if (!busy && vouching.trusted() && context.state.spentKeys().unmarkedCount() > 0) {
      busy = true;
      BooleanSupplier unbroken = vouching.unbroken();
      vouching.mark(() -> write(unbroken));
    }
  }

  private void write(BooleanSupplier unbroken) {
    List<SpentKey> successes = context.state.spentKeys().someUnmarked(BETWEEN_MARKERS);
    ConfirmKeyMarks.Builder written =
        ConfirmKeyMarks.newBuilder()
            .setEra(context.state.markers().era())
            .addAllMarks(successes.stream().map(KeyMarks::nameOf).toList());
    Steps.inBatches(
        successes,
        AT_ONCE,
        (batch, next) -> Steps.forAll(batch, this::put, next),
        () -> vouching.mark(() -> confirm(written, unbroken)));
  }

  private void put(SpentKey success, Runnable done) {
    chores.runForAll(
        new Effect.Put(KeyMarks.nameOf(success), success.toByteString()), _ -> done.run());
  }

  private void confirm(ConfirmKeyMarks.Builder written, BooleanSupplier unbroken) {
    if (unbroken.getAsBoolean()) {
      vouching.log(Vouch.newBuilder().setKeyMarks(written), () -> busy = false);
    } else {
      busy = false;
    }
  }
}
