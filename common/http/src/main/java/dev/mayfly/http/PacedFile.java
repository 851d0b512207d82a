package dev.mayfly.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.EOFException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Sends a paced body turn by turn, and ends its response. Runs on the network thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches the promise.
final class PacedFile {
  private final Channel channel;
  private final Response.FileRange range;
  private final Pace pace;
  private final Runnable onProgress;
  private final ChannelPromise done;
  private long sent;

  PacedFile(Channel channel, Response.Paced body, Runnable onProgress) {
    this.channel = channel;
    this.range = body.range();
    this.pace = new Pace(body.bytesPerSecond());
    this.onProgress = onProgress;
    this.done = channel.newPromise();
  }

  /** The result completes when the last byte has left. */
  ChannelFuture send() {
    done.addListener(_ -> ResponseWriter.discard(range));
    sendTurn();
    return done;
  }

  private void sendTurn() {
    int wanted = (int) Math.min(Pace.TURN_BYTES, range.length() - sent);
    ByteBuf turn = channel.alloc().ioBuffer(wanted);
    try {
      if (turn.writeBytes(range.file(), range.offset() + sent, wanted) < 0) {
        throw new EOFException("the file ends before its range does");
      }
    } catch (IOException e) {
      turn.release();
      fail(e);
      return;
    }
    int count = turn.readableBytes();
    sent += count;
    boolean last = sent == range.length();
    // The client may ask again as soon as it has the last byte, so the end must go with that.
    ChannelFuture written = channel.write(turn);
    if (last) {
      channel.write(LastHttpContent.EMPTY_LAST_CONTENT, done);
    }
    channel.flush();
    written.addListener(
        _ -> {
          if (!written.isSuccess()) {
            fail(written.cause());
            return;
          }
          range.sent().accept(count);
          onProgress.run();
          if (!last) {
            channel.eventLoop().schedule(this::sendTurn, pace.after(count), TimeUnit.NANOSECONDS);
          }
        });
  }

  private void fail(Throwable cause) {
    done.tryFailure(cause);
    channel.close();
  }
}
