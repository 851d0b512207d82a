package dev.mayfly.platform.link;

import dev.mayfly.platform.profile.PlatformJson;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of the connection between the platform and a host: JSON messages behind a length, with an
 * empty frame as the heartbeat. It is used on its channel's loop only.
 *
 * <p>Unsent messages are bounded by the runs in flight and by the timeout, which closes a link
 * whose other end has stopped.
 */
public final class HostLink<I, O> extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(HostLink.class);
  private static final int MAX_FRAME_BYTES = 2 * Payloads.MAX_BYTES;
  private static final int HEARTBEATS_PER_TIMEOUT = 8;
  private static final long LONGEST_HEARTBEAT_MS = 400;
  private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(5 * LONGEST_HEARTBEAT_MS);

  /** Hears what comes over a link. */
  public interface Listener<I> {
    void received(I message);

    /** The last call. {@code silent} means that the other end stopped answering. */
    void closed(boolean silent);
  }

  private final Channel channel;
  private final Class<I> incoming;
  private final Listener<I> listener;
  private boolean silent;
  private long heardAtNanos = System.nanoTime();

  /** Takes over a channel whose other end has been authenticated. */
  public HostLink(Channel channel, Duration timeout, Class<I> incoming, Listener<I> listener) {
    super(ByteBuf.class);
    this.channel = channel;
    this.incoming = incoming;
    this.listener = listener;
    long millis = timeout.toMillis();
    long heartbeatMs = Math.min(millis / HEARTBEATS_PER_TIMEOUT, LONGEST_HEARTBEAT_MS);
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(256, true),
            new IdleStateHandler(millis, heartbeatMs, 0, TimeUnit.MILLISECONDS),
            new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, 4, 0, 4),
            new LengthFieldPrepender(4),
            this);
  }

  /** A message sent on a closed link is lost. */
  public void send(O message) {
    write(Unpooled.wrappedBuffer(PlatformJson.MAPPER.writeValueAsBytes(message)));
  }

  /** Whether the other end has missed several heartbeats. It may yet come back. */
  public boolean quiet() {
    return System.nanoTime() - heardAtNanos > QUIET_NANOS;
  }

  public void close() {
    var _ = channel.close();
  }

  private void write(ByteBuf frame) {
    var _ = channel.writeAndFlush(frame);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    heardAtNanos = System.nanoTime();
    if (frame.isReadable()) {
      listener.received(PlatformJson.ofAnyRelease(ByteBufUtil.getBytes(frame), incoming));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.READER_IDLE) {
        silent = true;
        close();
      } else {
        write(Unpooled.EMPTY_BUFFER);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    listener.closed(silent);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.warn("Closing the link with {}: {}", channel.remoteAddress(), cause.toString());
    close();
  }
}
