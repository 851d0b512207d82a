package dev.mayfly.scheduler.server.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final int ROOM = 3 << 20;

  private final Semaphore room = new Semaphore(ROOM);
  private final FromWorker message =
      FromWorker.newBuilder()
          .setFailure(Failure.newBuilder().setMessage("x".repeat(2 << 20)))
          .build();

  /** As a worker's connection does. */
  private static ChannelHandler closesWhenIdle() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
          var _ = context.close();
        }
      }
    };
  }

  /** A connection that is past its first frame, and has sent the length of a long one. */
  private EmbeddedChannel begin() {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(room), closesWhenIdle());
    channel.writeInbound(Unpooled.copyInt(0));
    channel.inboundMessages().clear();
    channel.writeInbound(Unpooled.copyInt(message.getSerializedSize()));
    return channel;
  }

  @Test
  void longFramesTakeTurnsAndGiveTheirRoomBackHoweverTheyEnd() {
    EmbeddedChannel first = begin();
    assertThatThrownBy(this::begin).isInstanceOf(FrameDecoder.NoRoomException.class);

    first.writeInbound(Unpooled.wrappedBuffer(message.toByteArray()));
    assertThat(first.<FromWorker>readInbound()).isEqualTo(message);
    begin().finishAndReleaseAll();
    assertThat(room.availablePermits()).isEqualTo(ROOM);
  }

  @Test
  void aFrameThatStandsStillLosesItsRoomAndOneThatCrawlsKeepsIt() {
    EmbeddedChannel channel = begin();
    channel.freezeTime();
    for (int second = 0; second < 60; second++) {
      channel.writeInbound(Unpooled.buffer().writeByte(0));
      pass(channel, 1);
    }
    assertThat(channel.isOpen()).isTrue();

    pass(channel, 3);

    assertThat(room.availablePermits()).isEqualTo(ROOM);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aConnectionMayBeSilentOnceItsLongFrameIsWhole() {
    EmbeddedChannel channel = begin();
    channel.writeInbound(Unpooled.wrappedBuffer(message.toByteArray()));
    pass(channel, 60);
    assertThat(channel.isOpen()).isTrue();
  }

  private static void pass(EmbeddedChannel channel, int seconds) {
    channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }
}
