package dev.mayfly.scheduler.server.workers;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Cuts a connection into messages. The first, which must show a ticket, may only be small. */
final class FrameDecoder extends ByteToMessageDecoder {
  private int limit = Limits.HELLO_BYTES;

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
    if (in.readableBytes() >= Integer.BYTES + length) {
      byte[] body = new byte[in.readInt()];
      in.readBytes(body);
      out.add(FromWorker.parseFrom(body));
      limit = Limits.FRAME_BYTES;
    }
  }
}
