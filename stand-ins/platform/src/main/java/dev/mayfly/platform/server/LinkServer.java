package dev.mayfly.platform.server;

import dev.mayfly.platform.dispatch.Dispatcher;
import dev.mayfly.platform.dispatch.Host;
import dev.mayfly.platform.link.HostLink;
import dev.mayfly.platform.link.LinkTicket;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import dev.mayfly.storage.signing.SigV4;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** The port that hosts dial. It parses nothing from a peer before that peer has shown a ticket. */
final class LinkServer {
  private static final Duration TICKET_LIFE = Duration.ofSeconds(30);
  private static final int ACCEPT_BACKLOG = 4096;

  private final SelectorLoop loop;
  private final Dispatcher dispatcher;
  private final Duration hostTimeout;
  private final SecureRandom random = new SecureRandom();

  /** Hashes, so that the time a look-up takes says nothing about a secret. */
  private final Set<String> tickets = new HashSet<>();

  private final int port;

  LinkServer(
      SelectorLoop loop, Dispatcher dispatcher, PlatformSettings settings, @Nullable SSLContext tls)
      throws IOException {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.hostTimeout = settings.hostTimeout();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop.group())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    greet(channel, tls);
                  }
                })
            .bind(settings.bind(), settings.linkPort())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new BindException(
          "platform cannot listen for hosts on %s:%d: %s"
              .formatted(settings.bind(), settings.linkPort(), bound.cause()));
    }
    port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** Call it on the loop. */
  LinkTicket issueTicket() {
    byte[] secret = new byte[LinkTicket.SECRET_BYTES];
    random.nextBytes(secret);
    String hash = SigV4.sha256Hex(secret);
    tickets.add(hash);
    loop.after(TICKET_LIFE, () -> tickets.remove(hash));
    return new LinkTicket(port, secret, hostTimeout);
  }

  private void greet(Channel channel, @Nullable SSLContext tls) {
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new TicketCheck(
                loop.after(
                    TICKET_LIFE,
                    () -> {
                      var _ = channel.close();
                    })));
  }

  private final class TicketCheck extends ByteToMessageDecoder {
    private final SelectorLoop.Timer deadline;

    TicketCheck(SelectorLoop.Timer deadline) {
      this.deadline = deadline;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (in.readableBytes() < LinkTicket.SECRET_BYTES) {
        return;
      }
      byte[] secret = new byte[LinkTicket.SECRET_BYTES];
      in.readBytes(secret);
      deadline.cancel();
      if (tickets.remove(SigV4.sha256Hex(secret))) {
        var _ = new Session(context.channel());
        context.pipeline().remove(this);
      } else {
        in.skipBytes(in.readableBytes());
        var _ = context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }

  private final class Session implements HostLink.Listener<ToPlatform> {
    private final HostLink<ToPlatform, ToHost> link;
    private @Nullable Host host;

    Session(Channel channel) {
      link = new HostLink<>(channel, hostTimeout, ToPlatform.class, this);
    }

    @Override
    public void received(ToPlatform message) {
      if (host != null) {
        dispatcher.received(host, message);
      } else if (message instanceof ToPlatform.Hello hello) {
        host = new Host(hello, link);
        dispatcher.joined(host);
      } else {
        link.close();
      }
    }

    @Override
    public void closed(boolean silent) {
      if (host != null) {
        dispatcher.left(host, silent);
      }
    }
  }
}
