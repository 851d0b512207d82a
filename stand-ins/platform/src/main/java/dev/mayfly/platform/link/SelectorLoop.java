package dev.mayfly.platform.link;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that owns a platform's or a host's state, and the sockets that change it. */
public final class SelectorLoop implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SelectorLoop.class);

  /** Work that was scheduled for later. Cancelling it twice, or too late, does nothing. */
  public interface Timer {
    Timer NONE = () -> {};

    void cancel();
  }

  private final EventLoopGroup group;
  private final EventLoop thread;

  public SelectorLoop(String name) {
    group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    thread = group.next();
  }

  public EventLoopGroup group() {
    return group;
  }

  @Override
  public void execute(Runnable work) {
    thread.execute(work);
  }

  public <T> CompletableFuture<T> call(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, thread);
  }

  public Timer after(Duration delay, Runnable work) {
    return timer(thread.schedule(logged(work), delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  public Timer every(Duration period, Runnable work) {
    long nanos = period.toNanos();
    return timer(thread.scheduleWithFixedDelay(logged(work), nanos, nanos, TimeUnit.NANOSECONDS));
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static Timer timer(Future<?> scheduled) {
    return () -> scheduled.cancel(false);
  }

  private static Runnable logged(Runnable work) {
    return () -> {
      try {
        work.run();
      } catch (RuntimeException e) {
        LOG.error("A timer failed", e);
      }
    };
  }
}
