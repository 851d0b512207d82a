package dev.mayfly.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server. Its threads keep the process alive until it is closed. */
public final class HttpServer implements AutoCloseable {
  /** Thousands of workers connect in the same second. The kernel caps this at its own limit. */
  private static final int ACCEPT_BACKLOG = 65_535;

  private static final int MAX_HEAD_BYTES = 16 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  private final Runnable closer;
  private final Channel listener;
  private final Options options;

  /**
   * How to listen.
   *
   * @param name what threads and errors call this server
   * @param port 0 for any free one
   * @param maxBodyBytes a larger buffered body is refused with 413
   * @param readTimeout the time allowed for a buffered body, or between parts of a streamed one
   * @param idleTimeout the time allowed for the next request's headers, or for the client to take
   *     more of a response. No deadline runs while the handler holds a request.
   */
  public record Options(
      String name,
      String bind,
      int port,
      @Nullable SSLContext tls,
      int threads,
      int maxHeadBytes,
      int maxBodyBytes,
      Duration readTimeout,
      Duration idleTimeout) {
    /** No TLS, two threads, bodies of 8 MiB, 30 s to read and 2 minutes idle. */
    public static Options of(String name, String bind, int port) {
      return new Options(
          name,
          bind,
          port,
          null,
          2,
          MAX_HEAD_BYTES,
          8 << 20,
          Duration.ofSeconds(30),
          Duration.ofMinutes(2));
    }

    public Options withTls(@Nullable SSLContext context) {
      return new Options(
          name, bind, port, context, threads, maxHeadBytes, maxBodyBytes, readTimeout, idleTimeout);
    }

    public Options withThreads(int count) {
      return new Options(
          name, bind, port, tls, count, maxHeadBytes, maxBodyBytes, readTimeout, idleTimeout);
    }

    public Options withMaxHeadBytes(int bytes) {
      return new Options(
          name, bind, port, tls, threads, bytes, maxBodyBytes, readTimeout, idleTimeout);
    }

    public Options withMaxBodyBytes(int bytes) {
      return new Options(
          name, bind, port, tls, threads, maxHeadBytes, bytes, readTimeout, idleTimeout);
    }

    public Options withTimeouts(Duration read, Duration idle) {
      return new Options(name, bind, port, tls, threads, maxHeadBytes, maxBodyBytes, read, idle);
    }
  }

  private HttpServer(Runnable closer, Channel listener, Options options) {
    this.closer = closer;
    this.listener = listener;
    this.options = options;
  }

  /**
   * Starts listening.
   *
   * @throws BindException with a message of one line, if the address can't be had
   */
  public static HttpServer start(Options options, RequestHandler handler) throws IOException {
    EventLoopGroup threads =
        new MultiThreadIoEventLoopGroup(
            options.threads(), new DefaultThreadFactory(options.name()), NioIoHandler.newFactory());
    ChannelFuture bound = bind(threads, options, handler).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      stop(threads);
      throw bindFailure(options, bound.cause());
    }
    return new HttpServer(() -> stop(threads), bound.channel(), options);
  }

  /**
   * Starts listening on the caller's threads, without waiting. Closing such a server closes only
   * its port, and any thread may do it.
   */
  public static CompletableFuture<HttpServer> startOn(
      EventLoopGroup threads, Options options, RequestHandler handler) {
    CompletableFuture<HttpServer> started = new CompletableFuture<>();
    ChannelFuture bound = bind(threads, options, handler);
    Runnable closer =
        () -> {
          var _ = bound.channel().close();
        };
    var _ =
        bound.addListener(
            _ -> {
              if (bound.isSuccess()) {
                started.complete(new HttpServer(closer, bound.channel(), options));
              } else {
                started.completeExceptionally(bindFailure(options, bound.cause()));
              }
            });
    return started;
  }

  private static ChannelFuture bind(
      EventLoopGroup threads, Options options, RequestHandler handler) {
    return new ServerBootstrap()
        .group(threads)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(
            ChannelOption.RECVBUF_ALLOCATOR,
            new AdaptiveRecvByteBufAllocator(1024, 2048, MAX_READ_BYTES))
        .childHandler(pipeline(options, handler))
        .bind(new InetSocketAddress(options.bind(), options.port()));
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** The scheme, bind address and port. */
  public URI uri() {
    String host = options.bind().contains(":") ? "[" + options.bind() + "]" : options.bind();
    return URI.create((options.tls() == null ? "http://" : "https://") + host + ":" + port());
  }

  /** Closes the port and every connection. Not for a network thread to call. */
  @Override
  public void close() {
    closer.run();
  }

  private static void stop(EventLoopGroup threads) {
    threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly(10, TimeUnit.SECONDS);
  }

  private static BindException bindFailure(Options options, Throwable cause) {
    String reason = cause.getMessage() == null ? "unknown address" : cause.getMessage();
    BindException failure =
        new BindException(
            "%s cannot listen on %s:%d: %s"
                .formatted(
                    options.name(),
                    options.bind(),
                    options.port(),
                    reason.contains("in use") ? "the port is busy (" + reason + ")" : reason));
    failure.initCause(cause);
    return failure;
  }

  private static ChannelInitializer<SocketChannel> pipeline(
      Options options, RequestHandler handler) {
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(options.maxHeadBytes())
            .setMaxChunkSize(MAX_READ_BYTES);
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        if (options.tls() != null) {
          SSLEngine engine = options.tls().createSSLEngine();
          engine.setUseClientMode(false);
          SslHandler tls = new SslHandler(engine);
          tls.setHandshakeTimeoutMillis(options.readTimeout().toMillis());
          channel.pipeline().addLast(tls);
        }
        channel.pipeline().addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder());
        channel
            .pipeline()
            .addLast(new ChunkedWriteHandler(), new Connection(channel, options, handler));
      }
    };
  }
}
