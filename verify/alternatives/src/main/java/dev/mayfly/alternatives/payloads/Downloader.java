package dev.mayfly.alternatives.payloads;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.Identity;
import dev.mayfly.worker.lease.LeaseKeeper;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A worker that fetches and checks its payload, then holds its lease until the trial ends. */
final class Downloader {
  private static final int CREDITS = 2;
  private static final int NO_TASK = -1;

  /** Where it dials, and how fast it can read. */
  record Network(int hubPort, int storagePort, Pipe downlink, boolean slow) {}

  private final Trial trial;
  private final Network network;
  private final LeaseKeeper keeper;
  private final long began = System.nanoTime();
  private final Map<Integer, Line> lines = new HashMap<>();
  private final BitSet have = new BitSet();
  private int control;
  private int task = NO_TASK;
  private long token;
  private long progress;
  private int nextWanted;
  private boolean ended;

  Downloader(Trial trial, Network network, long invocation) {
    this.trial = trial;
    this.network = network;
    var identity =
        new Identity(
            new Invocation(Long.toString(invocation), List.of("hub")),
            ByteString.copyFromUtf8(UUID.randomUUID().toString()),
            "host-" + invocation % 100,
            2048);
    keeper = new LeaseKeeper(identity, Duration.ofMinutes(10), new Random(), this::perform);
  }

  synchronized void run() throws InterruptedException {
    while (!ended) {
      progress += isLoaded() ? 1 : 0;
      keeper.progressed(token, Heartbeat.Phase.FETCHING, 0, progress);
      keeper.tick(now());
      TimeUnit.NANOSECONDS.timedWait(this, keeper.nextTick().minus(now()).toNanos());
    }
  }

  private Duration now() {
    return Duration.ofNanos(System.nanoTime() - began);
  }

  private boolean isLoaded() {
    return task != NO_TASK && have.cardinality() == trial.chunksOf(task);
  }

  private synchronized void tell(Consumer<Duration> news) {
    news.accept(now());
    notifyAll();
  }

  private void perform(Action action) {
    switch (action) {
      case Action.Dial(int id, String _) -> trial.start(() -> converse(id));
      case Action.Send(int id, FromWorker message) -> {
        long waited = message.getHeartbeat().getRoundTripMicros();
        if (waited > 0 && !network.slow()) {
          trial.roundTripsMs.add((double) waited / 1000);
        }
        send(id, Frame.control(message));
      }
      case Action.Close(int id) -> Optional.ofNullable(lines.remove(id)).ifPresent(Line::close);
      case Action.Start(Grant grant) -> begin(grant.getLease());
      case Action.Stop(long stopped, Action.How _) -> {
        task = NO_TASK;
        trial.start(() -> tell(now -> keeper.stopped(stopped, now)));
      }
      case Action.End _ -> {
        ended = true;
        lines.values().forEach(Line::close);
      }
      case Action.Save _, Action.Write _, Action.OpenAhead _ -> {}
    }
  }

  private void begin(LeaseRef lease) {
    task = lease.getTask();
    token = lease.getToken();
    have.clear();
    if (network.slow()) {
      trial.onSlowWorkers.putIfAbsent(task, false);
    }
    if (trial.way == Way.STORAGE) {
      trial.start(() -> fetch(lease.getTask()));
    } else if (trial.way == Way.CREDITS) {
      askAnew();
    }
  }

  /** Picks up a transfer that the last connection took with it. */
  private void askAnew() {
    nextWanted = 0;
    if (trial.way == Way.CREDITS) {
      IntStream.range(0, CREDITS).forEach(_ -> askForOne());
    } else if (trial.way.pushes()) {
      have.clear();
      askForOne();
    }
  }

  private void askForOne() {
    int chunk = have.nextClearBit(nextWanted);
    nextWanted = chunk + 1;
    if (chunk < trial.chunksOf(task)) {
      send(control, Frame.want(task, chunk));
    }
  }

  private void send(int id, Frame frame) {
    Line line = lines.get(id);
    if (line != null) {
      try {
        line.write(frame);
      } catch (IOException e) {
        line.close();
      }
    }
  }

  private void converse(int id) throws InterruptedException {
    try (Line line = Line.dial(network.hubPort())) {
      tell(
          now -> {
            lines.put(id, line);
            keeper.connected(id, now);
          });
      while (true) {
        Frame frame = line.read();
        network.downlink().pass(frame.chargedBytes());
        if (frame.kind() == Frame.Kind.CONTROL) {
          received(id, ToWorker.parseFrom(frame.body()));
        } else {
          take(frame);
        }
      }
    } catch (IOException e) {
      tell(now -> keeper.closed(id, e.toString(), now));
    }
  }

  private synchronized void received(int id, ToWorker message) {
    if (message.hasWelcome()) {
      control = id;
      if (task != NO_TASK && !isLoaded()) {
        askAnew();
      }
    }
    tell(now -> keeper.received(id, message, now));
  }

  private void fetch(int wanted) throws IOException, InterruptedException {
    try (Line line = Line.dial(network.storagePort())) {
      line.write(Frame.want(wanted, 0));
      for (int left = trial.chunksOf(wanted); left > 0; left--) {
        Frame frame = line.read();
        network.downlink().pass(frame.chargedBytes());
        take(frame);
      }
    }
  }

  private synchronized void take(Frame chunk) {
    if (chunk.task() != task) {
      return;
    }
    trial.corruptChunks.addAndGet(chunk.isIntact() ? 0 : 1);
    have.set(chunk.chunk());
    progress++;
    if (isLoaded() && network.slow()) {
      trial.onSlowWorkers.put(task, true);
    } else if (isLoaded()) {
      trial.running.putIfAbsent(task, trial.seconds());
    }
    if (trial.way == Way.CREDITS) {
      askForOne();
    } else if (trial.way == Way.INLINE_PATIENT) {
      tell(now -> keeper.received(control, ToWorker.getDefaultInstance(), now));
    }
  }
}
