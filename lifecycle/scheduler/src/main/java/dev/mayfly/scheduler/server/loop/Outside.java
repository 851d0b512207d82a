package dev.mayfly.scheduler.server.loop;

import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Who does the core's slow work. Each returns at once, and reports from any thread.
 *
 * @param invoker reports at most once
 * @param chores reports exactly once
 */
public record Outside(
    BiConsumer<Effect.Invoke, Consumer<Event>> invoker,
    BiConsumer<Effect.Chore, Consumer<Event>> chores) {}
