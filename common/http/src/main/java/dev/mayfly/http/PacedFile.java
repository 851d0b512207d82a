package dev.mayfly.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Sends a paced body turn by turn, and ends its response. Runs on the network thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches the promise.
final class PacedFile {
  private final Channel channel;
  private final Response.FileRange range;
  private final FileChunks chunks;
  private final Pace pace;
  private final Runnable onProgress;
  private final ChannelPromise done;

  PacedFile(Channel channel, Response.Paced body, Runnable onProgress) {
    this.channel = channel;
    this.range = body.range();
    this.chunks = new FileChunks(range);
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
    long before = chunks.progress();
    ByteBuf turn;
    try {
      turn = chunks.next(channel.alloc(), Pace.TURN_BYTES);
    } catch (IOException e) {
      fail(e);
      return;
    }
    long count = chunks.progress() - before;
    boolean last = chunks.isEndOfInput();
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
