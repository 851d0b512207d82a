package dev.mayfly.simulation.outside;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Runs errands as the real gateway does. It may be killed or paused between any two steps. */
final class Gateway {
  private static final int LATEST_MS = 40_000;
  private static final int MOST_SENDS = 3;

  private final World world;
  private final Leadership leader;
  private final OtherCatalog other;

  private final Set<String> running = new HashSet<>();
  private Node node;
  private long polls;

  Gateway(World world, Leadership leader, OtherCatalog other) {
    this.world = world;
    this.leader = leader;
    this.other = other;

    node = new Node(world);
    poll();
  }

  void restart(int downMs) {
    node.kill();
    running.clear();
    node = new Node(world);
    node.after(downMs, this::poll);
  }

  void pause(int millis) {
    node.pause(millis);
  }

  private void poll() {
    Node life = node;
    long poll = ++polls;
    Runnable again =
        () -> {
          if (poll == polls) {
            poll();
          }
        };
    life.after(3000, again);
    if (leader.isCurrent()) {
      leader.ask(
          Event.AskErrands::new,
          reply -> {
            List<Errand> errands = ((Effect.Errands) reply).errands();

            life.after(
                0,
                () -> {
                  errands.stream().filter(errand -> running.add(errand.id())).forEach(this::run);
                  again.run();
                });
          });
    }
  }

  static Request requestOf(Errand.Send send) {
    return Request.decode(ByteString.copyFrom(Base64.getDecoder().decode(send.body())));
  }

  private void run(Errand errand) {
    Errand.Send send = errand.send();
    if (send == null) {
      load(
          table -> {
            if (table.current() == 0) {
              world.reach(Branch.FIRST_SNAPSHOT_ADDED);
              send(Request.empty(other.newId(), table), after -> store(errand, after));
            } else {
              store(errand, table);
            }
          });
    } else if (send.checked()) {
      send(requestOf(send), table -> settle(errand, requestOf(send), table, 0));
    } else {
      load(table -> settle(errand, requestOf(send), table, 0));
    }
  }

  /** The commit stage needs only what an empty snapshot's request would say. */
  private void store(Errand errand, OtherCatalog.Metadata table) {
    if (table.current() == 0) {
      report(ErrandReport.of(errand, ErrandReport.Finding.TROUBLE, "no snapshot"));
      return;
    }
    Request next =
        new Request(
            0, table.current(), table.lastNumber() + 1, table.schema(), "-", "-", "-", List.of());
    String name = Layout.uploadName(next.encode().toStringUtf8());
    leader.bucket().put(Objects.requireNonNull(errand.look()).folder() + name, next.encode());
    report(
        new ErrandReport(
            errand.id(), ErrandReport.Finding.LOADED, table.property(), new Head(name, 1, 0)));
  }

  private void settle(Errand errand, Request request, OtherCatalog.Metadata table, int sends) {
    boolean listed = table.snapshots().stream().anyMatch(each -> each.id() == request.snapshot());
    if (listed || table.property().equals(request.mark())) {
      world.reachIf(!listed, Branch.OUTCOME_READ_FROM_THE_PROPERTY);
      report(ErrandReport.of(errand, ErrandReport.Finding.APPLIED, ""));
    } else if (table.lastNumber() >= request.number()) {
      boolean taken =
          table.snapshots().stream().anyMatch(each -> each.number() == request.number());
      world.reachIf(taken, Branch.REQUEST_OVERTAKEN);
      report(
          ErrandReport.of(
              errand,
              taken ? ErrandReport.Finding.OVERTAKEN : ErrandReport.Finding.HIDDEN,
              "expired"));
    } else if (sends == MOST_SENDS) {
      report(ErrandReport.of(errand, ErrandReport.Finding.TROUBLE, "no answer"));
    } else {
      boolean isOpen =
          table.current() == request.parent()
              && table.schema() == request.schema()
              && request.files().stream().allMatch(file -> other.files.get(file).isPresent());
      world.reachIf(!isOpen, Branch.REQUEST_ENDED_BY_AN_EMPTY_SNAPSHOT);
      send(
          isOpen ? request : Request.empty(other.newId(), table),
          after -> settle(errand, request, after, sends + 1));
    }
  }

  /** No answer tells the gateway anything, so a lost one and a 5xx after applying are alike. */
  private void send(Request request, Consumer<OtherCatalog.Metadata> then) {
    if (world.strikes(Fault.LATE_COMPLETION)) {
      world.after(
          world.between(100, world.pick(List.of(3000, LATEST_MS))),
          () -> {
            int before = other.applied().size();
            other.receive(request);
            world.reachIf(other.applied().size() > before, Branch.LATE_REQUEST_APPLIED);
          });
      // The sender waits for its answer for a while.
      node.after(world.between(100, 4000), () -> load(then));
      return;
    } else if (!world.strikes(Fault.STORAGE_ERROR)) {
      world.after(world.between(1, 60), () -> other.receive(request));
    }
    if (world.strikes(Fault.REPEATED_REQUEST)) {
      world.after(world.between(1, LATEST_MS), () -> other.receive(request));
    }
    node.after(world.strikes(Fault.LOST_REPLY) ? world.between(500, 6000) : 60, () -> load(then));
  }

  private void load(Consumer<OtherCatalog.Metadata> then) {
    Node life = node;
    world.after(
        world.latencyMs(),
        () -> {
          OtherCatalog.Metadata table = other.load();
          life.after(world.latencyMs(), () -> then.accept(table));
        });
  }

  private void report(ErrandReport report) {
    running.remove(report.id());
    world.note(() -> "a gateway reports " + report);
    world.after(
        world.latencyMs(),
        () -> {
          if (leader.isCurrent()) {
            leader.handle(new Event.Reported(report));
          }
        });
  }
}
