package dev.mayfly.scheduler.server.workers;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets a crowd in only as fast as the network threads and the loop take it, and never beyond the
 * limit on connections. The rest wait in the kernel's queue, where they cost no descriptor. So the
 * heartbeats, grants and commits of those who are inside wait behind a few newcomers, and not
 * behind thousands.
 *
 * <p>It handles the listening channel, whose messages are the accepted ones.
 */
final class Door extends ChannelInboundHandlerAdapter {
  /** The most that have been accepted and have yet to get a turn of both. */
  static final int MOST_ENTERING = 128;

  private final int mostOpen;
  private final Executor loop;
  private final Runnable turnedAway;
  private final AtomicInteger open = new AtomicInteger();

  /** Only the accepting thread uses it. */
  private int entering;

  Door(int mostOpen, Executor loop, Runnable turnedAway) {
    this.loop = loop;
    this.mostOpen = mostOpen;
    this.turnedAway = turnedAway;
  }

  int open() {
    return open.get();
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    Channel channel = (Channel) accepted;
    if (open.get() >= mostOpen) {
      turnedAway.run();
      channel.unsafe().closeForcibly();
      return;
    }
    open.incrementAndGet();
    listener.channel().config().setAutoRead(++entering < MOST_ENTERING);
    // The next handler gives the channel its thread.
    listener.fireChannelRead(channel);
    channel.closeFuture().addListener(_ -> open.decrementAndGet());
    // A timer fires only after that thread has read from its connections once more.
    var _ =
        channel
            .eventLoop()
            .schedule(() -> loop.execute(() -> entered(listener)), 1, TimeUnit.MILLISECONDS);
  }

  private void entered(ChannelHandlerContext listener) {
    listener
        .executor()
        .execute(() -> listener.channel().config().setAutoRead(--entering < MOST_ENTERING));
  }
}
