package dev.mayfly.simulation.storage;

import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One process's requests to the bucket. A request that is on its way outlives its sender. */
public final class StorageClient {
  private final World world;
  private final Node caller;
  private final Fault lateness;
  private final int latestMs;

  /** A write that {@code lateness} strikes times out, and lands up to {@code latestMs} later. */
  public StorageClient(World world, Node caller, Fault lateness, int latestMs) {
    this.world = world;
    this.caller = caller;
    this.lateness = lateness;
    this.latestMs = latestMs;
  }

  /** Runs {@code request} at the bucket, and brings back its answer or a failure. */
  public <T> void read(Supplier<T> request, Consumer<T> answered, Runnable failed) {
    boolean fails = world.strikes(Fault.STORAGE_ERROR);
    if (fails && world.chance(0.5)) {
      caller.after(legMs(), failed);
      return;
    }
    world.after(
        legMs(),
        () -> {
          T answer = request.get();
          caller.after(legMs(), fails ? failed : () -> answered.accept(answer));
        });
  }

  /** A failure leaves it unknown whether the change was made, or still will be. */
  public void write(Runnable change, Runnable done, Runnable failed) {
    if (world.strikes(lateness)) {
      world.after(world.between(100, latestMs), change);
      caller.after(world.between(50, 1000), failed);
      return;
    }
    read(
        () -> {
          change.run();
          return true;
        },
        _ -> done.run(),
        failed);
  }

  private int legMs() {
    return world.strikes(Fault.SLOW_STORAGE) ? world.between(300, 3000) : world.between(3, 40);
  }
}
