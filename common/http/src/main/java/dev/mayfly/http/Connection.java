package dev.mayfly.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's requests, one at a time. The channel's network thread owns all of its state. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports failures by closing the channel.
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private enum Phase {
    /** Awaiting a request's headers, or sending the previous response. */
    IDLE,
    READING,
    /** The handler owes a response, and no deadline runs. */
    HANDLING,
    /** Discarding input, since closing on unread bytes would destroy the response in transit. */
    CLOSING
  }

  private final SocketChannel channel;
  private final HttpServer.Options options;
  private final RequestHandler handler;
  private final ResponseWriter writer;
  private final InetSocketAddress remoteAddress;
  private Phase phase = Phase.IDLE;
  private long lastProgressNanos = System.nanoTime();
  private boolean keepAlive;
  private boolean writing;
  private @Nullable Exchange current;
  private @Nullable BodySink sink;
  private @Nullable ByteArrayOutputStream buffer;
  private @Nullable Future<?> deadlineCheck;

  Connection(SocketChannel channel, HttpServer.Options options, RequestHandler handler) {
    this.channel = channel;
    this.options = options;
    this.handler = handler;
    this.writer = new ResponseWriter(channel, this::progressed);
    this.remoteAddress = channel.remoteAddress();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    long period = Math.min(options.readTimeout().toNanos(), options.idleTimeout().toNanos()) / 4;
    deadlineCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::checkDeadline, period, period, TimeUnit.NANOSECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (deadlineCheck != null) {
      deadlineCheck.cancel(false);
    }
    abortBody();
    if (current != null) {
      current.abandon();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws Exception {
    if (phase == Phase.CLOSING) {
      if (message instanceof LastHttpContent && !writing && message.decoderResult().isSuccess()) {
        close();
      }
    } else if (phase == Phase.HANDLING) {
      keepAlive = false; // A pipelined request. HTTP has the client repeat it after the close.
    } else if (message.decoderResult().isFailure()) {
      write(
          Response.text(400, "The request is malformed or its headers are too long.\n"),
          false,
          () -> {});
    } else if (message instanceof HttpRequest request) {
      begin(request);
    } else if (message instanceof HttpContent content && current != null) {
      accept(current, content.content());
      if (content instanceof LastHttpContent) {
        if (phase == Phase.READING) {
          finish(current);
        } else if (!writing) {
          close();
        }
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Exchange exchange = current;
    boolean network = cause instanceof IOException || cause instanceof DecoderException;
    if (network || exchange == null) {
      LOG.debug("Connection from {} failed", remoteAddress, cause);
      close();
    } else {
      fail(exchange, cause);
    }
  }

  private void begin(HttpRequest request) {
    Exchange exchange;
    try {
      exchange = new Exchange(this, request);
    } catch (IllegalArgumentException e) {
      write(Response.text(400, "The URL has a broken percent escape.\n"), false, () -> {});
      return;
    }
    current = exchange;
    keepAlive = HttpUtil.isKeepAlive(request);
    phase = Phase.READING;
    progressed();
    try {
      sink = handler.begin(exchange);
    } catch (IOException e) {
      fail(exchange, e);
    }
    if (exchange.isAnswered()) {
      abortBody();
    } else if (sink == null && HttpUtil.getContentLength(request, 0L) > options.maxBodyBytes()) {
      refuseAsTooLarge(exchange);
    } else if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void accept(Exchange exchange, ByteBuf bytes) throws IOException {
    if (!bytes.isReadable() || exchange.isAnswered()) {
      return;
    }
    if (sink != null) {
      progressed();
      ByteBuffer view = bytes.nioBuffer();
      try {
        sink.write(view);
      } catch (IOException e) {
        fail(exchange, e);
      }
      return;
    }
    if (buffer == null) {
      buffer = new ByteArrayOutputStream(bytes.readableBytes());
    }
    if (bytes.readableBytes() > options.maxBodyBytes() - buffer.size()) {
      refuseAsTooLarge(exchange);
    } else {
      bytes.readBytes(buffer, bytes.readableBytes());
    }
  }

  private void finish(Exchange exchange) {
    phase = Phase.HANDLING;
    if (exchange.isAnswered()) {
      abortBody();
      return;
    }
    BodySink finished = sink;
    sink = null;
    if (buffer != null) {
      exchange.setBody(buffer.toByteArray());
      buffer = null;
    }
    try {
      if (finished != null) {
        finished.finish();
      } else {
        handler.handle(exchange);
      }
    } catch (Exception e) {
      fail(exchange, e);
    }
  }

  private void fail(Exchange exchange, Throwable cause) {
    LOG.error("{} {} failed", exchange.method(), exchange.rawPath(), cause);
    exchange.respond(Response.text(500, "The server failed; its log has the cause.\n"));
  }

  private void refuseAsTooLarge(Exchange exchange) {
    exchange.respond(
        Response.text(413, "A request may hold at most " + options.maxBodyBytes() + " bytes.\n"));
    handler.refusedAsTooLarge(exchange);
  }

  void send(Exchange exchange, Response response, Runnable freed) {
    boolean headOnly = exchange.method().equals("HEAD");
    if (!execute(() -> write(response, headOnly, freed))) {
      freed.run();
      ResponseWriter.discard(response.body());
    }
  }

  private void write(Response response, boolean headOnly, Runnable freed) {
    boolean requestComplete = phase == Phase.HANDLING;
    boolean reuse = requestComplete && keepAlive;
    phase = reuse ? Phase.IDLE : Phase.CLOSING;
    if (reuse) {
      current = null;
    }
    abortBody();
    progressed();
    writing = true;
    try {
      writer
          .write(response, headOnly, reuse)
          .addListener(_ -> freed.run())
          .addListener(_ -> written(requestComplete && !reuse));
    } catch (IOException | RuntimeException e) {
      LOG.error("Cannot send a response", e);
      freed.run();
      ResponseWriter.discard(response.body());
      close();
    }
    // A client that asks without reading the answers must not pile them up here.
    if (writing && reuse) {
      channel.config().setAutoRead(false);
    }
  }

  private void written(boolean thenClose) {
    writing = false;
    channel.config().setAutoRead(true);
    if (thenClose) {
      close();
    }
  }

  private void abortBody() {
    buffer = null;
    BodySink aborted = sink;
    sink = null;
    if (aborted != null) {
      aborted.abort();
    }
  }

  private void progressed() {
    lastProgressNanos = System.nanoTime();
  }

  private void checkDeadline() {
    Duration limit = phase == Phase.IDLE ? options.idleTimeout() : options.readTimeout();
    if (phase != Phase.HANDLING && System.nanoTime() - lastProgressNanos > limit.toNanos()) {
      close();
    }
  }

  /** Runs the action on the network thread. Returns false if the server has stopped. */
  boolean execute(Runnable action) {
    if (channel.eventLoop().inEventLoop()) {
      action.run();
      return true;
    }
    try {
      channel.eventLoop().execute(action);
      return true;
    } catch (RejectedExecutionException stopped) {
      return false;
    }
  }

  void schedule(Duration delay, Runnable action) {
    execute(() -> channel.eventLoop().schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  InetSocketAddress remoteAddress() {
    return remoteAddress;
  }

  void close() {
    execute(channel::close);
  }
}
