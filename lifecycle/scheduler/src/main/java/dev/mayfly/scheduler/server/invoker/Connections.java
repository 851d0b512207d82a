package dev.mayfly.scheduler.server.invoker;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelHealthChecker;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** HTTP connections to one server, for thousands of calls that stay open at once. Thread-safe. */
final class Connections implements AutoCloseable {
  /** AWS's gateways drop a connection after 350 silent seconds. Linux would probe after 7,200. */
  private static final int PROBE_AFTER_SECONDS = 60;

  /** Signing and TLS handshakes take most of their time. */
  private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  private static final int MOST_REPLY_BYTES = 8 << 20;
  private static final int CONNECT_TIMEOUT_MS = 10_000;

  /** A whole response. */
  record Reply(int status, HttpHeaders headers, byte[] body) {}

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(
          THREADS, new DefaultThreadFactory("invoker", true), NioIoHandler.newFactory());
  private final FixedChannelPool pool;

  /** Calls beyond {@code open} wait for a connection, and those beyond {@code waiting} fail. */
  Connections(InvokerSettings settings, int open, int waiting) throws IOException {
    URI server = settings.endpoint();
    SslContext tls =
        server.getScheme().equals("https")
            ? SslContextBuilder.forClient()
                .sslProvider(settings.tlsLibrary())
                .trustManager(settings.trust())
                .endpointIdentificationAlgorithm("HTTPS")
                .build()
            : null;
    int port = server.getPort() >= 0 ? server.getPort() : tls == null ? 80 : 443;
    Bootstrap dialler =
        new Bootstrap()
            .group(threads)
            .channel(NioSocketChannel.class)
            .remoteAddress(InetSocketAddress.createUnresolved(server.getHost(), port))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), PROBE_AFTER_SECONDS);
    var setUp =
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            if (tls != null) {
              channel.pipeline().addLast(tls.newHandler(channel.alloc(), server.getHost(), port));
            }
            channel
                .pipeline()
                .addLast(
                    new HttpClientCodec(), new HttpObjectAggregator(MOST_REPLY_BYTES), new Line());
          }
        };
    pool =
        new FixedChannelPool(
            dialler,
            setUp,
            ChannelHealthChecker.ACTIVE,
            FixedChannelPool.AcquireTimeoutAction.FAIL,
            2L * CONNECT_TIMEOUT_MS,
            open,
            waiting);
  }

  /** Sends a request once. It is made on the connection's thread, when that is ready for it. */
  CompletableFuture<Reply> call(Callable<FullHttpRequest> request, Duration longestCall) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    if (threads.isShuttingDown()) {
      return CompletableFuture.failedFuture(new IOException("the scheduler is stopping"));
    }
    Future<Channel> acquired = pool.acquire();
    acquired.addListener(
        _ -> {
          if (acquired.isSuccess()) {
            Channel channel = acquired.getNow();
            channel.eventLoop().execute(() -> send(channel, request, longestCall, reply));
          } else {
            reply.completeExceptionally(acquired.cause());
          }
        });
    return reply;
  }

  private void send(
      Channel channel,
      Callable<FullHttpRequest> request,
      Duration longestCall,
      CompletableFuture<Reply> reply) {
    Future<?> deadline =
        channel
            .eventLoop()
            .schedule(
                () -> reply.completeExceptionally(new IOException("it did not answer in time")),
                longestCall.toMillis(),
                TimeUnit.MILLISECONDS);
    var _ =
        reply.whenComplete(
            (_, failure) -> {
              deadline.cancel(false);
              if (failure != null) {
                var _ = channel.close();
              }
              if (!threads.isShuttingDown()) {
                var _ = pool.release(channel);
              }
            });
    try {
      Line line = channel.pipeline().get(Line.class);
      if (line == null || !channel.isActive()) {
        throw new IOException("the connection was closed");
      }
      FullHttpRequest made = request.call();
      line.awaited = reply;
      line.reusable = HttpUtil.isKeepAlive(made);
      var _ = channel.writeAndFlush(made, channel.voidPromise());
    } catch (Exception e) {
      reply.completeExceptionally(e);
    }
  }

  /** Gives one connection's next response, or its end, to the call that holds it. */
  private static final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Nullable CompletableFuture<Reply> awaited;
    boolean reusable;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (response.decoderResult().isFailure()) {
        exceptionCaught(context, response.decoderResult().cause());
        return;
      }
      // Before the reply, which returns the connection to the pool.
      if (!reusable || !HttpUtil.isKeepAlive(response)) {
        var _ = context.close();
      }
      if (awaited != null) {
        byte[] body = ByteBufUtil.getBytes(response.content());
        awaited.complete(new Reply(response.status().code(), response.headers(), body));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (awaited != null && !awaited.isDone()) {
        awaited.completeExceptionally(new IOException("the connection was closed"));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (awaited != null) {
        awaited.completeExceptionally(cause);
      }
      var _ = context.close();
    }
  }

  @Override
  public void close() {
    var _ = threads.shutdownGracefully(0, 2, TimeUnit.SECONDS);
  }
}
