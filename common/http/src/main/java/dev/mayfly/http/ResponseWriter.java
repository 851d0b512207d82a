package dev.mayfly.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Date;
import java.util.function.LongConsumer;

/** Turns responses into Netty messages. Runs on the connection's network thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the last one.
final class ResponseWriter implements ChannelProgressiveFutureListener {
  private final Channel channel;
  private final Runnable onProgress;

  // Of the body under way. A connection sends one at a time.
  private LongConsumer sent = _ -> {};
  private long reported;

  ResponseWriter(Channel channel, Runnable onProgress) {
    this.channel = channel;
    this.onProgress = onProgress;
  }

  /** Sends a response. The result completes when its last byte has left. */
  ChannelFuture write(Response response, boolean headOnly, boolean keepAlive) throws IOException {
    HttpResponse head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    response.headers().forEach(head.headers()::set);
    head.headers().set(HttpHeaderNames.DATE, Date.from(Instant.now()));
    head.headers().set(HttpHeaderNames.CONTENT_LENGTH, response.body().length());
    HttpUtil.setKeepAlive(head, keepAlive);
    channel.write(head);
    if (headOnly || response.body().length() == 0) {
      discard(response.body());
    } else if (response.body() instanceof Response.Paced paced) {
      return new PacedFile(channel, paced, onProgress).send();
    } else {
      sent = _ -> {};
      reported = 0;
      channel.write(message(response.body()), channel.newProgressivePromise().addListener(this));
    }
    return channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  /** Releases a body that will not be sent. */
  static void discard(Response.Body body) {
    switch (body) {
      case Response.Bytes _ -> {}
      case Response.Partial partial -> discard(partial.sent());
      case Response.Paced paced -> discard(paced.range());
      case Response.FileRange range -> {
        try {
          range.file().close();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private Object message(Response.Body body) throws IOException {
    return switch (body) {
      case Response.Bytes bytes -> Unpooled.wrappedBuffer(bytes.bytes());
      case Response.Partial partial -> message(partial.sent());
      case Response.Paced paced -> message(paced.range());
      case Response.FileRange range -> {
        sent = range.sent();
        yield channel.pipeline().get(SslHandler.class) == null && !range.framed()
            ? new DefaultFileRegion(range.file(), range.offset(), range.size())
            : new FileChunks(range);
      }
    };
  }

  @Override
  public void operationProgressed(ChannelProgressiveFuture future, long progress, long total) {
    sent.accept(progress - reported);
    reported = progress;
    onProgress.run();
  }

  @Override
  public void operationComplete(ChannelProgressiveFuture future) {
    if (!future.isSuccess()) {
      channel.close();
    }
  }
}
