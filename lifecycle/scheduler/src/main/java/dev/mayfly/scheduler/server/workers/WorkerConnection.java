package dev.mayfly.scheduler.server.workers;

import dev.mayfly.proto.Dismiss;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.Redirect;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Writing;
import dev.mayfly.protocol.Release;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.server.loop.WorkerLink;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One worker's connection. Its network thread owns everything but the inbox. */
final class WorkerConnection extends SimpleChannelInboundHandler<FromWorker> implements WorkerLink {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerConnection.class);
  private static final Duration SIGN_EVERY = Duration.ofMillis(250);

  /** Any message renews a lease, and this one names no attempt, so it does nothing else. */
  private static final FromWorker SIGN_OF_LIFE =
      FromWorker.newBuilder().setWriting(Writing.getDefaultInstance()).build();

  private final long number;
  private final Channel channel;
  private final WorkerPort.Services services;
  private final WorkerPort.Options options;
  private final Inbox inbox;
  private @Nullable Future<?> helloDeadline;
  private boolean handedOver;
  private boolean closing;
  private long heardAtNanos = System.nanoTime();

  WorkerConnection(
      long number,
      Channel channel,
      Inbox inbox,
      WorkerPort.Services services,
      WorkerPort.Options options) {
    this.number = number;
    this.channel = channel;
    this.inbox = inbox;
    this.services = services;
    this.options = options;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    helloDeadline =
        channel
            .eventLoop()
            .schedule(
                () -> drop("no_hello"), options.helloTimeout().toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelHelloDeadline();
    if (handedOver) {
      services.driver().disconnected(number);
    }
  }

  private void cancelHelloDeadline() {
    if (helloDeadline != null) {
      helloDeadline.cancel(false);
      helloDeadline = null;
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FromWorker message) {
    if (closing) {
      return;
    }
    boolean inOrder = message.hasHello() != handedOver;
    if (!inOrder || message.getMessageCase() == FromWorker.MessageCase.MESSAGE_NOT_SET) {
      drop("malformed");
    } else if (message.hasHello()) {
      greet(message.getHello());
    } else {
      passOn(message);
    }
  }

  private void greet(Hello hello) {
    cancelHelloDeadline();
    Optional<Tickets.Ticket> ticket = services.tickets().verify(hello.getTicket());
    if (ticket.isEmpty()) {
      refuse("the ticket was not signed by this cluster");
    } else if (hello.getSecret().size() != WorkerIds.SECRET_BYTES) {
      refuse("a worker's secret must have " + WorkerIds.SECRET_BYTES + " bytes");
    } else if (!services.driver().leads()) {
      // The leader may be of another release, and so takes other workers.
      redirect();
    } else if (!Release.CURRENT.supports(hello.getProtocolVersion())) {
      refuse(
          "the worker, from Mayfly %s, speaks protocol %d, and the leader, from Mayfly %s, does not"
              .formatted(
                  Release.parse(hello.getRelease())
                      .map(Release::version)
                      .orElse("0.4.0 or earlier"),
                  hello.getProtocolVersion(),
                  Release.CURRENT.version()));
    } else {
      handedOver = true;
      String worker = WorkerIds.of(hello.getSecret().toByteArray());
      boolean expired = services.clock().instant().isAfter(ticket.get().expires());
      services
          .driver()
          .dialled(
              new Event.Dialled(number, worker, ticket.get().invocation(), expired, hello), this);
    }
  }

  private void passOn(FromWorker message) {
    heardAtNanos = System.nanoTime();
    switch (inbox.offer(message)) {
      case ADDED -> services.driver().received(number, message.hasHeartbeat(), inbox::take);
      case MERGED -> {}
      case FULL -> drop("flood");
    }
    // Answered here, so that a busy loop or a slow disk cannot make a worker doubt its connection.
    if (message.hasHeartbeat() && services.driver().leads()) {
      HeartbeatAck.Builder ack =
          HeartbeatAck.newBuilder().setSequence(message.getHeartbeat().getSequence());
      send(List.of(ToWorker.newBuilder().setHeartbeatAck(ack).build()), false);
      services.metrics().heartbeatAcknowledged(message.getHeartbeat().getRoundTripMicros());
    }
  }

  private void refuse(String reason) {
    services.metrics().add(Metric.DIAL_BACKS, "refused", 1);
    Dismiss.Builder dismiss = Dismiss.newBuilder().setReason(reason).setRefused(true);
    send(List.of(ToWorker.newBuilder().setDismiss(dismiss).build()), true);
  }

  @Override
  public void redirect() {
    channel.eventLoop().execute(this::sendRedirect);
  }

  private void sendRedirect() {
    services.metrics().connectionDropped("redirected");
    String leader = services.directory().otherLeaderForWorkers().orElse("");
    Redirect.Builder redirect = Redirect.newBuilder().setLeader(leader);
    send(List.of(ToWorker.newBuilder().setRedirect(redirect).build()), true);
  }

  @Override
  public Executor thread() {
    return channel.eventLoop();
  }

  @Override
  public void send(List<ToWorker> frames, boolean close) {
    if (closing || !channel.isActive()) {
      return;
    }
    if (!channel.isWritable()) {
      drop("slow_reader");
      return;
    }
    ByteBuf bytes = channel.alloc().ioBuffer();
    for (ToWorker frame : frames) {
      bytes.writeInt(frame.getSerializedSize()).writeBytes(frame.toByteArray());
    }
    closing = close;
    int allowed = WorkerPort.UNREAD_BYTES + bytes.readableBytes();
    if (allowed > channel.config().getWriteBufferHighWaterMark()) {
      channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(allowed, allowed));
    }
    channel
        .writeAndFlush(bytes)
        .addListener(close ? ChannelFutureListener.CLOSE : ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      drop("silent");
    } else if (event == FrameDecoder.Progress.ARRIVING) {
      stillSending();
    }
  }

  /** A worker's heartbeats queue behind a long frame, so its bytes stand for them. */
  private void stillSending() {
    long now = System.nanoTime();
    if (handedOver
        && !closing
        && now - heardAtNanos >= SIGN_EVERY.toNanos()
        && services.driver().leads()) {
      channel.pipeline().get(IdleStateHandler.class).resetReadTimeout();
      passOn(SIGN_OF_LIFE);
      send(
          List.of(ToWorker.newBuilder().setHeartbeatAck(HeartbeatAck.getDefaultInstance()).build()),
          false);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      drop("reset");
    } else if (cause instanceof FrameDecoder.NoRoomException) {
      drop("flood");
    } else if (cause instanceof DecoderException) {
      LOG.debug("closing {}: {}", channel.remoteAddress(), cause.getMessage());
      drop("malformed");
    } else {
      LOG.error("closing {}", channel.remoteAddress(), cause);
      drop("error");
    }
  }

  private void drop(String reason) {
    if (!closing) {
      services.metrics().connectionDropped(reason);
    }
    closing = true;
    var _ = channel.close();
  }
}
