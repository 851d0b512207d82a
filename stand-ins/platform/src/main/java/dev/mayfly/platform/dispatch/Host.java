package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.link.HostLink;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import java.time.Duration;

/** A host agent, for as long as one link with it lasts. */
public final class Host {
  private static final Duration FIRST_BENCH = Duration.ofSeconds(1);
  private static final int MAX_DOUBLINGS = 6;

  final ToPlatform.Hello hello;
  final HostLink<ToPlatform, ToHost> link;
  int running;
  private int benchings;
  private long benchedUntilNanos;

  public Host(ToPlatform.Hello hello, HostLink<ToPlatform, ToHost> link) {
    this.hello = hello;
    this.link = link;
  }

  boolean serves(String alias) {
    return alias.isEmpty() || hello.aliases().isEmpty() || hello.aliases().contains(alias);
  }

  boolean hasRoom() {
    return running < hello.slots() && !link.quiet();
  }

  /**
   * A host whose workers fail at once always looks the least loaded, and would swallow every
   * invocation. So each failure benches it, for twice as long as the last, until a worker succeeds.
   */
  void failed() {
    if (!benched()) {
      long nanos = FIRST_BENCH.toNanos() << Math.min(benchings++, MAX_DOUBLINGS);
      benchedUntilNanos = System.nanoTime() + nanos;
    }
  }

  void succeeded() {
    benchings = 0;
  }

  boolean benched() {
    return benchings > 0 && System.nanoTime() - benchedUntilNanos < 0;
  }
}
