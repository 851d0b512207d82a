package dev.mayfly.simulation.scheduler;

import dev.mayfly.protocol.Invocation;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.simulation.check.Oracle;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.World;
import java.util.function.Consumer;

/**
 * What every scheduler shares.
 *
 * @param invoker invokes the worker function, and may later report how that ended
 */
public record Surroundings(
    World world, Settings settings, Bucket bucket, Oracle oracle, Invoker invoker) {
  /** The platform's side of an invocation. */
  public interface Invoker {
    void invoke(Invocation payload, int memoryMb, Consumer<Event.InvocationResult> ended);
  }
}
