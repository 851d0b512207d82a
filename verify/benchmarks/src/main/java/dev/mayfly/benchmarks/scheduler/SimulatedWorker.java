package dev.mayfly.benchmarks.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Usage;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.Limits;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.Identity;
import dev.mayfly.worker.lease.LeaseKeeper;
import dev.mayfly.worker.lease.Saved;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The real worker's lease logic on a real socket, with no process and no task code. One event loop
 * owns it.
 */
final class SimulatedWorker {
  private static final Duration LIFETIME = Duration.ofHours(1);

  private final EventLoop loop;
  private final @Nullable SslContext tls;
  private final Tally tally;
  private final Runnable ended;
  private final LeaseKeeper keeper;
  private final SimulatedHosts hosts;
  private final int host;
  private final Runnable kill = this::die;
  private final long began = System.nanoTime();
  private final Map<Integer, Channel> connections = new HashMap<>();
  private @Nullable Future<?> timer;
  private Duration wakeAt = LIFETIME;
  private @Nullable LeaseRef lease;
  private @Nullable PacedAttempt paced;
  private final String workerId;
  private String bundledJob = "";
  private long progress;

  SimulatedWorker(
      Invocation invocation,
      EventLoop loop,
      @Nullable SslContext tls,
      Tally tally,
      SimulatedHosts hosts,
      Runnable ended) {
    this.tls = tls;
    this.hosts = hosts;
    this.ended = ended;
    this.loop = loop;
    this.tally = tally;
    Random random = new Random();
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    random.nextBytes(secret);
    workerId = WorkerIds.of(secret);
    host = hosts.pick(random);
    var identity =
        new Identity(invocation, ByteString.copyFrom(secret), SimulatedHosts.name(host), 2048);
    keeper = new LeaseKeeper(identity, LIFETIME, random, this::perform);
  }

  void start() {
    hosts.arrive(kill, host);
    loop.execute(this::wake);
  }

  private void die() {
    tally.setAtWork(this, false);
    loop.execute(() -> List.copyOf(connections.values()).forEach(SimulatedWorker::close));
  }

  private void wake() {
    tally.wokeLate(now().minus(wakeAt));
    wakeAt = LIFETIME;
    if (paced != null) {
      paced.report(now());
    } else if (lease != null) {
      // A task that is held back looks like a long fetch.
      keeper.progressed(lease.getToken(), Heartbeat.Phase.FETCHING, 0, ++progress);
    }
    tell(keeper::tick);
  }

  private Duration now() {
    return Duration.ofNanos(System.nanoTime() - began);
  }

  private void tell(Consumer<Duration> news) {
    if (hosts.isSilent(host)) {
      return;
    }
    Duration now = now();
    news.accept(now);
    if (keeper.nextTick().compareTo(wakeAt) < 0 && !loop.isShuttingDown()) {
      if (timer != null) {
        timer.cancel(false);
      }
      wakeAt = keeper.nextTick();
      timer = loop.schedule(this::wake, wakeAt.minus(now).toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** The keeper must not be called back from here, so whatever could do so is queued. */
  private void perform(Action action) {
    switch (action) {
      case Action.Dial(int id, String address) -> loop.execute(() -> dial(id, address));
      case Action.Send(int id, FromWorker message) -> send(connections.get(id), message);
      case Action.Close(int id) -> loop.execute(() -> close(connections.remove(id)));
      case Action.Start(Grant grant) -> {
        lease = grant.getLease();
        if (tally.step.isZero()) {
          tally.started(grant, () -> loop.execute(() -> finish(grant)));
        } else {
          pace(grant);
        }
      }
      case Action.Stop(long token, Action.How how) -> {
        if (paced != null) {
          paced = null;
          tally.setAtWork(this, false);
          loop.execute(() -> tell(now -> keeper.stopped(token, now)));
        }
        if (how == Action.How.FINISHED) {
          tally.acknowledged(Objects.requireNonNull(lease));
        }
        lease = null;
      }
      case Action.Save save -> {
        PacedAttempt asked = paced;
        if (asked != null) {
          Saved.Sequel sequel = save.last() ? Saved.Sequel.STOPS : Saved.Sequel.CONTINUES;
          loop.execute(() -> tell(now -> asked.save(sequel, now)));
        }
      }
      case Action.Write _, Action.OpenAhead _ -> {}
      case Action.End _ ->
          loop.execute(
              () -> {
                connections.values().forEach(SimulatedWorker::close);
                hosts.leave(kill);
                ended.run();
              });
    }
  }

  private void pace(Grant grant) {
    PacedAttempt attempt = new PacedAttempt(keeper, tally, grant, now());
    paced = attempt;
    tally.setAtWork(this, true);
    loop.execute(() -> tell(now -> keeper.restored(grant.getLease().getToken(), now)));
    var _ =
        loop.schedule(
            () -> tell(now -> attempt.save(Saved.Sequel.FINISHES, now)),
            attempt.length().toNanos(),
            TimeUnit.NANOSECONDS);
  }

  private void finish(Grant grant) {
    long token = grant.getLease().getToken();
    List<ObjectRef> segments =
        (grant.getIntermediate() && tally.segmentsEach > 0)
            ? LargeShuffle.segments(
                grant.getLease(),
                workerId,
                bundledJob.equals(grant.getLease().getJob()) ? tally.segmentsEach : 0)
            : List.of();
    Checkpoint result =
        Checkpoint.newBuilder().setPosition(grant.getEnd()).addAllSegments(segments).build();
    var saved =
        new Saved(Saved.Sequel.FINISHES, result, Usage.getDefaultInstance(), Duration.ZERO, 0, 0);
    tell(
        now -> {
          keeper.saved(token, saved, now);
          keeper.stopped(token, now);
        });
  }

  private void dial(int id, String address) {
    int colon = address.lastIndexOf(':');
    ChannelFuture dial =
        new Bootstrap()
            .group(loop)
            .localAddress(SimulatedHosts.address(host))
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    connections.put(id, channel);
                    if (tls != null) {
                      // It names no peer, so it can't resume another worker's session.
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new LengthFieldBasedFrameDecoder(Limits.FRAME_BYTES + 4, 0, 4, 0, 4),
                            new Reader(id));
                  }
                })
            .connect(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    if (dial.cause() instanceof ChannelException) {
      // It has no socket, so Netty would call a listener on another thread.
      tally.lackedASocket();
      tell(now -> keeper.closed(id, String.valueOf(dial.cause()), now));
      return;
    }
    dial.addListener(
        outcome ->
            tell(
                now -> {
                  if (outcome.isSuccess()) {
                    keeper.connected(id, now);
                  } else {
                    keeper.closed(id, String.valueOf(outcome.cause()), now);
                  }
                }));
  }

  private static void send(@Nullable Channel channel, FromWorker message) {
    if (channel != null) {
      byte[] body = message.toByteArray();
      var _ =
          channel.writeAndFlush(
              channel.alloc().ioBuffer(body.length + 4).writeInt(body.length).writeBytes(body));
    }
  }

  /** Beneath any TLS, which would keep the descriptor of an abandoned handshake for 3 s. */
  private static void close(@Nullable Channel channel) {
    if (channel != null) {
      ChannelHandlerContext secured = channel.pipeline().context(SslHandler.class);
      var _ = secured == null ? channel.close() : secured.close();
    }
  }

  private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
    private final int id;

    Reader(int id) {
      this.id = id;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
      ToWorker message = ToWorker.parseFrom(ByteBufUtil.getBytes(frame));
      if (message.hasWelcome() && lease != null && !hosts.isSilent(host)) {
        tally.holderWelcomed();
      }
      if (message.hasBundleSegments()) {
        bundledJob = message.getBundleSegments().getJob();
      }
      tell(now -> keeper.received(id, message, now));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      tell(now -> keeper.closed(id, "closed the connection", now));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      close(context.channel());
    }
  }
}
