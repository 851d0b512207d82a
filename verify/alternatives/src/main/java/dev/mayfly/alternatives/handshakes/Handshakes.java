package dev.mayfly.alternatives.handshakes;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * Does the arithmetic of TLS handshakes, a millisecond or two each, on threads of its own. When
 * thousands of workers dial at once, those who have their connections are then still heard.
 *
 * <p>The newest step goes first. A worker gives a dial up after 3 s, so in order of arrival a long
 * queue would be served just too late for everyone, and each would dial again. A connection has at
 * most one step in the queue.
 */
final class Handshakes implements AutoCloseable {
  private record Step(Channel channel, Runnable work) {}

  private final BlockingDeque<Step> steps = new LinkedBlockingDeque<>();
  private final ExecutorService threads;

  Handshakes(int count) {
    threads = Executors.newFixedThreadPool(count, new DefaultThreadFactory("handshakes", true));
  }

  /** The handler for a connection that has just been accepted. It sets no deadline. */
  SslHandler handlerFor(Channel channel, SSLContext tls) {
    SSLEngine engine = tls.createSSLEngine();
    engine.setUseClientMode(false);
    SslHandler handler = new SslHandler(engine, work -> queue(channel, work));
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  void queue(Channel channel, Runnable work) {
    steps.addLast(new Step(channel, work));
    threads.execute(this::takeNewest);
    // Under lasting load the oldest are never reached.
    for (Step old = steps.peekFirst();
        old != null && !old.channel().isOpen();
        old = steps.peekFirst()) {
      steps.removeFirstOccurrence(old);
    }
  }

  private void takeNewest() {
    Step step = steps.pollLast();
    if (step != null && step.channel().isOpen()) {
      step.work().run();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
