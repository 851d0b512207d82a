package dev.mayfly.platform.host;

import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.link.HostLink;
import dev.mayfly.platform.link.LinkTicket;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import dev.mayfly.storage.http.Tls;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a host agent and keeps it joined to its platform, redialling for as long as it takes. */
public final class Uplink {
  private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

  private final SelectorLoop loop = new SelectorLoop("host");
  private final URI platform;
  private final PlatformClient client;
  private final Tls tls;
  private final ToPlatform.Hello hello;
  private final HostAgent agent;
  private final Runnable onFirstJoin;

  private final AtomicLong joins = new AtomicLong();

  public Uplink(URI platform, HostSettings settings, Runnable onFirstJoin) throws IOException {
    if (platform.getHost() == null || !String.valueOf(platform.getScheme()).matches("https?")) {
      throw new IllegalArgumentException("'" + platform + "' is not a URL like http://HOST:PORT");
    }
    this.platform = platform;
    this.onFirstJoin = onFirstJoin;
    client = new PlatformClient(platform, settings.environment());
    tls = Tls.fromEnvironment(settings.environment());
    hello =
        new ToPlatform.Hello(
            settings.name(),
            UUID.randomUUID().toString(),
            settings.slots(),
            settings.programs().aliases());
    agent = new HostAgent(loop, settings);
    Thread.startVirtualThread(() -> WarmUp.run(loop));
  }

  /**
   * Returns only by throwing, which it does if the platform refuses a host that has never joined.
   */
  public void run() throws IOException, InterruptedException {
    Duration pause = FIRST_PAUSE;
    String lastProblem = "";
    while (true) {
      long joinsBefore = joins.get();
      String problem;
      try {
        serveOneLink();
        problem = "the link to the platform closed";
      } catch (IOException e) {
        if (joins.get() == 0
            && e instanceof PlatformClient.Refused refused
            && refused.status() < 500) {
          throw e;
        }
        problem = String.valueOf(e.getMessage());
      }
      if (!problem.equals(lastProblem)) {
        LOG.warn("Redialling: {}", problem);
      }
      lastProblem = problem;
      if (joins.get() > joinsBefore) {
        pause = FIRST_PAUSE;
      } else if (pause.compareTo(LONGEST_PAUSE.dividedBy(2)) <= 0) {
        pause = pause.multipliedBy(2);
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(pause.toMillis() / 2, pause.toMillis()));
    }
  }

  private void serveOneLink() throws IOException, InterruptedException {
    LinkTicket ticket = client.call("POST", LinkTicket.ROUTE, null, LinkTicket.class);
    boolean secure = platform.getScheme().equals("https");
    ChannelFuture dialled =
        new Bootstrap()
            .group(loop.group())
            .channel(NioSocketChannel.class)
            .handler(secure ? tlsHandler(ticket.port()) : new ChannelInboundHandlerAdapter())
            .connect(new InetSocketAddress(platform.getHost(), ticket.port()))
            .await();
    if (!dialled.isSuccess()) {
      throw new IOException("cannot reach the platform's link port: " + dialled.cause());
    }
    CountDownLatch closed = new CountDownLatch(1);
    loop.execute(() -> join(dialled.channel(), ticket, closed));
    closed.await();
  }

  private SslHandler tlsHandler(int port) throws IOException {
    return new SslHandler(tls.clientEngine(platform.getHost(), port));
  }

  private void join(Channel channel, LinkTicket ticket, CountDownLatch closed) {
    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(ticket.secret()));
    if (!channel.isActive()) {
      closed.countDown();
      return;
    }
    HostLink<ToHost, ToPlatform> link =
        new HostLink<>(channel, ticket.timeout(), ToHost.class, new Orders(closed));
    link.send(hello);
    agent.linked(link::send);
  }

  private final class Orders implements HostLink.Listener<ToHost> {
    private final CountDownLatch closed;

    Orders(CountDownLatch closed) {
      this.closed = closed;
    }

    @Override
    public void received(ToHost order) {
      if (order instanceof ToHost.Welcome && joins.getAndIncrement() == 0) {
        onFirstJoin.run();
      }
      agent.received(order);
    }

    @Override
    public void closed(boolean silent) {
      agent.unlinked();
      closed.countDown();
    }
  }
}
