package dev.mayfly.simulation.scheduler;

import dev.mayfly.proto.Dismiss;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.FunctionSpec;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Connection;
import dev.mayfly.simulation.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** One spell as leader: carries out the core's effects, and brings it events. */
final class LeaderDriver {
  private static final Tickets TICKETS = new Tickets("the simulated cluster's secret");

  private final Surroundings around;
  private final World world;
  private final Scheduler scheduler;
  private final Chores chores;
  private final Map<Long, Connection> connections = new LinkedHashMap<>();
  private final Map<Connection, Long> numbers = new HashMap<>();
  private final Map<Long, Consumer<Effect>> requests = new HashMap<>();
  private final List<LogRecord> proposals = new ArrayList<>();
  private final Set<String> dialled = new HashSet<>();
  private long lastNumber;
  private boolean over;

  LeaderDriver(Surroundings around, Scheduler scheduler) {
    this.around = around;
    this.scheduler = scheduler;
    world = around.world();
    chores = new Chores(world, around.bucket(), scheduler.node, () -> over);
    scheduler.node.after(1, this::tick);
  }

  private void tick() {
    if (!over) {
      handle(new Event.Tick());
      scheduler.node.after(world.between(40, 200), this::tick);
    }
  }

  private void handle(Event event) {
    if (!over) {
      scheduler.handle(event);
    }
  }

  void end() {
    over = true;
    connections.values().forEach(connection -> connection.down().close());
  }

  void received(Connection connection, FromWorker frame) {
    if (frame.hasHello()) {
      dialled(connection, frame.getHello());
      return;
    }
    Long number = numbers.get(connection);
    if (number == null) {
      return;
    }
    if (frame.hasHeartbeat()) {
      long sequence = frame.getHeartbeat().getSequence();
      connection
          .down()
          .send(
              ToWorker.newBuilder()
                  .setHeartbeatAck(HeartbeatAck.newBuilder().setSequence(sequence))
                  .build());
    }
    handle(new Event.Received(number, frame));
  }

  private void dialled(Connection connection, Hello hello) {
    connections.put(++lastNumber, connection);
    numbers.put(connection, lastNumber);
    Tickets.Ticket ticket = TICKETS.verify(hello.getTicket()).orElseThrow();
    String worker = WorkerIds.of(hello.getSecret().toByteArray());
    boolean expired = scheduler.now().isAfter(ticket.expires());
    Hello stated = scheduler.upgrade.stated(hello, worker, ticket.invocation());
    if (scheduler.release.supports(stated.getProtocolVersion())) {
      dialled.add(worker);
      handle(new Event.Dialled(lastNumber, worker, ticket.invocation(), expired, stated));
    } else {
      world.reach(Branch.NEW_WORKER_MET_AN_OLD_LEADER);
      send(
          lastNumber,
          ToWorker.newBuilder().setDismiss(Dismiss.newBuilder().setRefused(true)).build());
      close(lastNumber);
    }
  }

  void closed(Connection connection) {
    Long number = numbers.remove(connection);
    if (number != null) {
      connections.remove(number);
      handle(new Event.Disconnected(number));
    }
  }

  void request(LongFunction<Event> request, Consumer<Effect> reply) {
    requests.put(++lastNumber, reply);
    Event event = request.apply(lastNumber);
    if (event instanceof Event.Cancel cancel) {
      around.oracle().attempts().cancelling(cancel.job(), dialled);
    }
    handle(event);
  }

  void perform(Effect effect) {
    world.stir();
    switch (effect) {
      case Effect.Propose(LogRecord record) -> propose(record);
      case Effect.Send(long number, ToWorker message) -> send(number, message);
      case Effect.Close(long number) -> close(number);
      case Effect.Invoke(long invocation, String function, _) -> invoke(invocation, function);
      case Effect.Answer answer -> reply(answer.request(), answer);
      case Effect.KeyAnswer answer -> reply(answer.request(), answer);
      case Effect.Errands answer -> reply(answer.request(), answer);
      case Effect.PutAnswer answer -> reply(answer.request(), answer);
      case Effect.Vouched vouched -> reply(vouched.request(), vouched);
      case Effect.Refuse refusal -> reply(refusal.request(), refusal);
      case Effect.Chore(long chore, Effect.StorageWork work) ->
          chores.start(work, result -> handle(new Event.ChoreEnded(chore, result)));
      case Effect.Applied _, Effect.JobEnded _, Effect.Measured _ -> {}
    }
  }

  private void propose(LogRecord record) {
    if (proposals.isEmpty()) {
      scheduler.node.after(world.between(0, 8), this::flush);
    }
    proposals.add(record);
  }

  /** A batch can end anywhere, so a leader change can part any two records. */
  private void flush() {
    while (!over && !proposals.isEmpty()) {
      List<LogRecord> batch = proposals.subList(0, world.between(1, proposals.size()));
      scheduler.replica.append(
          LogEntry.newBuilder().setFormatVersion(scheduler.level()).addAllRecords(batch).build());
      batch.clear();
    }
  }

  private void send(long number, ToWorker message) {
    if (message.hasCommitted()) {
      around.oracle().attempts().acknowledged(message.getCommitted().getId());
    }
    Connection connection = connections.get(number);
    if (connection != null) {
      connection.down().send(message);
    }
  }

  private void close(long number) {
    Connection connection = connections.remove(number);
    if (connection != null) {
      numbers.remove(connection);
      connection.down().close();
    }
  }

  private void invoke(long invocation, String function) {
    FunctionSpec spec =
        around.settings().functionSpecs().stream()
            .filter(each -> each.name().equals(function.split(":", 2)[0]))
            .findFirst()
            .orElseThrow();
    scheduler.upgrade.invoked(invocation, function, scheduler.release);
    Instant expires = scheduler.now().plus(around.settings().dialTimeout());
    List<String> addresses = new ArrayList<>(Cluster.ADDRESSES);
    Collections.rotate(addresses, -scheduler.id);
    around
        .invoker()
        .invoke(
            new Invocation(TICKETS.sign(new Tickets.Ticket(invocation, expires)), addresses),
            spec.workerClass().memoryMb(),
            result ->
                scheduler.node.after(
                    world.latencyMs(),
                    () -> handle(new Event.InvocationEnded(invocation, result, result.name()))));
  }

  private void reply(long request, Effect reply) {
    Objects.requireNonNull(requests.remove(request), "a request was answered twice").accept(reply);
  }
}
