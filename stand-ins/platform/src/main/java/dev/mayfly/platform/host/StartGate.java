package dev.mayfly.platform.host;

import dev.mayfly.platform.link.SelectorLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets only so many processes start up at once. The last is up no later, since the cores stay busy,
 * but the workers that already run are not starved by hundreds that do not. Owned by the loop.
 */
final class StartGate {
  /** A process that hangs while it starts holds up the others for no longer than this. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(2);

  private final SelectorLoop loop;
  private final int width;
  private final Set<Object> turns = new HashSet<>();

  /** Bounded by the host's slots. */
  private final Queue<Consumer<Runnable>> waiting = new ArrayDeque<>();

  /** A width of zero is no limit. */
  StartGate(SelectorLoop loop, int width) {
    this.loop = loop;
    this.width = width == 0 ? Integer.MAX_VALUE : width;
  }

  /** Runs {@code start} in its turn, with what ends the turn. That may be called repeatedly. */
  void enter(Consumer<Runnable> start) {
    waiting.add(start);
    admit();
  }

  private void admit() {
    while (turns.size() < width && !waiting.isEmpty()) {
      Object turn = new Object();
      turns.add(turn);
      Runnable leave =
          () -> {
            if (turns.remove(turn)) {
              admit();
            }
          };
      loop.after(LONGEST_TURN, leave);
      waiting.remove().accept(leave);
    }
  }
}
