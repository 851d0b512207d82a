package dev.mayfly.scheduler.server.workers;

import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.members.Directory;
import dev.mayfly.scheduler.server.metrics.Metrics;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Accepts workers' connections. */
public final class WorkerPort implements AutoCloseable {
  /** A whole fleet redials at once after a failover. The kernel caps this at its own limit. */
  private static final int BACKLOG = 65_535;

  private static final int MAX_THREADS = 4;

  /**
   * A worker that has this much unread when more is due is dropped, unless a long grant explains
   * it. It can redial.
   */
  static final int UNREAD_BYTES = 1 << 20;

  /**
   * How to listen.
   *
   * @param helloTimeout from accepting a connection to its first frame, with any TLS handshake
   * @param silenceTimeout frees the sockets of vanished workers; their leases end long before
   */
  public record Options(
      InetSocketAddress address,
      @Nullable SslContext tls,
      int maxConnections,
      Duration helloTimeout,
      Duration silenceTimeout) {}

  /** What connections use. */
  public record Services(
      Driver driver, Tickets tickets, Directory directory, InstantSource clock, Metrics metrics) {}

  private final Options options;
  private final Semaphore frameRoom = new Semaphore(64 << 20);
  private final Semaphore inboxRoom = new Semaphore(64 << 20);
  private final Services services;
  private final AtomicLong lastConnection = new AtomicLong();
  private final Door door;

  /** Apart, so that heartbeats never hold up accepting. */
  private final EventLoopGroup acceptor = threads("accept", 1);

  private final EventLoopGroup connections =
      threads("workers", Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREADS));

  private WorkerPort(Options options, Services services) {
    this.options = options;
    this.services = services;
    door =
        new Door(
            options.maxConnections(),
            services.driver()::probe,
            () -> services.metrics().connectionDropped("too_many"));
  }

  /**
   * Room for duplicates, zombies, and the dead connections that a silent cut leaves behind, but not
   * at the cost of the descriptors that the log, the API and the calls to the platform need.
   */
  public static int mostConnections(int slots, long descriptors, int openCalls) {
    long others = Math.min(descriptors / 2, openCalls) + descriptors / 20;
    return (int) Math.min(4L * slots + 1024, descriptors - others);
  }

  /** Starts listening. */
  public static WorkerPort open(Options options, Services services) throws IOException {
    WorkerPort port = new WorkerPort(options, services);
    ChannelFuture bound = port.bootstrap().bind(options.address()).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      port.close();
      throw new BindException(
          "cannot listen for workers on %s:%d: %s"
              .formatted(
                  options.address().getHostString(),
                  options.address().getPort(),
                  bound.cause().getMessage()));
    }
    services.metrics().watchConnections(port.door::open);
    return port;
  }

  private static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  private ServerBootstrap bootstrap() {
    return new ServerBootstrap()
        .group(acceptor, connections)
        .channel(NioServerSocketChannel.class)
        .handler(door)
        .option(ChannelOption.SO_BACKLOG, BACKLOG)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(
            ChannelOption.WRITE_BUFFER_WATER_MARK,
            new WriteBufferWaterMark(UNREAD_BYTES, UNREAD_BYTES))
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                accept(channel);
              }
            });
  }

  private void accept(SocketChannel channel) {
    if (options.tls() != null) {
      // The deadline for the Hello covers the handshake.
      SslHandler secured = options.tls().newHandler(channel.alloc());
      secured.setHandshakeTimeoutMillis(0);
      channel.pipeline().addLast(secured);
    }
    channel
        .pipeline()
        .addLast(
            new FrameDecoder(frameRoom),
            new IdleStateHandler(options.silenceTimeout().toNanos(), 0, 0, TimeUnit.NANOSECONDS),
            new WorkerConnection(
                lastConnection.incrementAndGet(),
                channel,
                new Inbox(inboxRoom),
                services,
                options));
  }

  @Override
  public void close() {
    for (EventLoopGroup group : new EventLoopGroup[] {acceptor, connections}) {
      group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }
}
