package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.admin.InvocationView.Origin;
import dev.mayfly.platform.link.SelectorLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asynchronous invocations: they wait unseen for capacity, and run again after an error. */
final class EventQueue {
  private static final Logger LOG = LoggerFactory.getLogger(EventQueue.class);
  private static final Duration MAX_AGE = Duration.ofHours(6);
  private static final int MAX_EVENTS = 100_000;
  private static final long MAX_BYTES = 128L << 20;

  private record Event(InvokeRequest request, long acceptedNanos, int retries) {}

  private final SelectorLoop loop;
  private final Dispatcher dispatcher;
  private final Deque<Event> ready = new ArrayDeque<>();
  private int held;
  private long heldBytes;

  EventQueue(SelectorLoop loop, Dispatcher dispatcher) {
    this.loop = loop;
    this.dispatcher = dispatcher;
  }

  /** Returns false if the queue is full. */
  boolean offer(InvokeRequest request) {
    if (held >= MAX_EVENTS || heldBytes + request.payload().length > MAX_BYTES) {
      return false;
    }
    hold(request, 1);
    enqueue(new Event(request, System.nanoTime(), 0));
    return true;
  }

  /** Starts waiting events, oldest first, until one is throttled. */
  void pump() {
    for (Event next = ready.peek(); next != null; next = ready.peek()) {
      Event event = next;
      Origin origin = event.retries() == 0 ? Origin.CALL : Origin.RETRY;
      if (System.nanoTime() - event.acceptedNanos() > MAX_AGE.toNanos()) {
        LOG.warn("Discarding event {}: it waited for {}", event.request().id(), MAX_AGE);
      } else if (dispatcher.start(event.request(), origin, result -> ended(event, result))
          != null) {
        return;
      }
      ready.remove();
      hold(event.request(), -1);
    }
  }

  int size() {
    return held;
  }

  private void ended(Event event, InvokeRequest.Result result) {
    if (result.ending() == Ending.RESPONDED || result.ending() == Ending.DROPPED) {
      return;
    }
    List<Duration> delays = dispatcher.profile().retryDelays();
    if (event.retries() >= delays.size()) {
      LOG.warn("Discarding event {}: its last try ended {}", event.request().id(), result.ending());
      return;
    }
    hold(event.request(), 1);
    Event retry = new Event(event.request(), event.acceptedNanos(), event.retries() + 1);
    loop.after(delays.get(event.retries()), () -> enqueue(retry));
  }

  private void enqueue(Event event) {
    ready.add(event);
    pump();
  }

  private void hold(InvokeRequest request, int change) {
    held += change;
    heldBytes += (long) change * request.payload().length;
  }
}
