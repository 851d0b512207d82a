package dev.mayfly.scheduler.server.workers;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.timeout.IdleStateEvent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection into messages. The first, which must show a ticket, may only be small. Long
 * frames take turns: a worker whose frame finds no room is dropped, and repeats it after a redial.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  /** A frame up to this size needs no room. */
  private static final int SHORT_BYTES = 1 << 20;

  /** A frame with room that gets no byte for so long is given up, as its worker may be frozen. */
  private static final Duration STALL = Duration.ofSeconds(3);

  /** Tells the next handlers that more of an unfinished frame has come. */
  enum Progress {
    ARRIVING
  }

  /** Other connections' long frames fill the room for them. */
  static final class NoRoomException extends TooLongFrameException {
    private static final long serialVersionUID = 1;
  }

  private final Semaphore room;
  private int limit = Limits.HELLO_BYTES;
  private int taken;
  private @Nullable Future<?> stall;

  /**
   * @param room the bytes that the unfinished long frames of all connections may still take
   */
  FrameDecoder(Semaphore room) {
    this.room = room;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws InvalidProtocolBufferException {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    long length = in.getUnsignedInt(in.readerIndex());
    if (length > limit) {
      in.skipBytes(in.readableBytes());
      throw new TooLongFrameException("a frame of " + length + " bytes is over " + limit);
    }
    if (length > SHORT_BYTES && taken == 0) {
      if (!room.tryAcquire((int) length)) {
        in.skipBytes(in.readableBytes());
        throw new NoRoomException();
      }
      taken = (int) length;
    }
    if (in.readableBytes() >= Integer.BYTES + length) {
      byte[] body = new byte[in.readInt()];
      in.readBytes(body);
      giveRoomBack();
      out.add(FromWorker.parseFrom(body));
      limit = Limits.FRAME_BYTES;
    } else if (length > Limits.HELLO_BYTES) {
      watch(context);
      context.fireUserEventTriggered(Progress.ARRIVING);
    }
  }

  private void watch(ChannelHandlerContext context) {
    endWatch();
    if (taken > 0) {
      stall =
          context
              .executor()
              .schedule(
                  () -> context.fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT),
                  STALL.toNanos(),
                  TimeUnit.NANOSECONDS);
    }
  }

  private void endWatch() {
    if (stall != null) {
      stall.cancel(false);
      stall = null;
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    giveRoomBack();
  }

  private void giveRoomBack() {
    endWatch();
    room.release(taken);
    taken = 0;
  }
}
