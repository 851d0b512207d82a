package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.admin.FiredFault;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.link.Fault;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Carries out the faults that admin calls ask for, and answers once the hosts have done so. */
final class Injector {
  private static final Duration WAIT_FOR_WORKER = Duration.ofSeconds(20);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(10);

  /** {@code answer} gets the fired fault, or an empty list after a miss. */
  private record Pending(Run run, Consumer<List<FiredFault>> answer) {}

  private final SelectorLoop loop;
  private final FaultDealer dealer;
  private final Collection<Run> running;
  private final Map<Long, Pending> byFault = new HashMap<>();

  Injector(SelectorLoop loop, FaultDealer dealer, Collection<Run> running) {
    this.loop = loop;
    this.dealer = dealer;
    this.running = running;
  }

  /** Throws IllegalArgumentException if the injection can't be carried out on its target. */
  CompletableFuture<List<FiredFault>> inject(Injection injection) {
    if (injection.kind().beforeStart()) {
      dealer.giveToNextRequest(newFault(injection));
      return CompletableFuture.completedFuture(List.of());
    }
    if (injection.target().equals(Injection.ANY)) {
      CompletableFuture<List<FiredFault>> answer = new CompletableFuture<>();
      strikeAny(newFault(injection), System.nanoTime() + WAIT_FOR_WORKER.toNanos(), answer);
      return answer;
    }
    boolean all = injection.target().equals(Injection.ALL);
    List<Run> victims = select(run -> all || run.sandbox.id().equals(injection.target()));
    if (victims.isEmpty() && !all) {
      throw new IllegalArgumentException("nothing is running in sandbox " + injection.target());
    }
    List<CompletableFuture<List<FiredFault>>> answers =
        victims.stream().map(run -> strike(run, newFault(injection))).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().flatMap(answer -> answer.join().stream()).toList());
  }

  void answered(Fault fault, List<FiredFault> fired) {
    Pending pending = byFault.remove(fault.id());
    if (pending != null) {
      pending.answer().accept(fired);
    }
  }

  void ended(Run run) {
    List<Pending> unanswered = byFault.values().stream().filter(each -> each.run() == run).toList();
    byFault.values().removeIf(each -> each.run() == run);
    unanswered.forEach(pending -> pending.answer().accept(List.of()));
  }

  private CompletableFuture<List<FiredFault>> strike(Run run, Fault fault) {
    CompletableFuture<List<FiredFault>> answer = new CompletableFuture<>();
    send(new ToHost.Strike(run.id, fault, false), new Pending(run, answer::complete));
    return answer;
  }

  private void strikeAny(
      Fault fault, long giveUpNanos, CompletableFuture<List<FiredFault>> answer) {
    Consumer<List<FiredFault>> orTryAgain =
        fired -> {
          if (fired.isEmpty() && System.nanoTime() - giveUpNanos < 0) {
            loop.after(LOOK_AGAIN, () -> strikeAny(fault, giveUpNanos, answer));
          } else {
            answer.complete(fired);
          }
        };
    Run victim = dealer.anyOf(select(run -> run.working() && FaultDealer.canTake(run, fault)));
    if (victim == null) {
      orTryAgain.accept(List.of());
    } else {
      send(new ToHost.Strike(victim.id, fault, true), new Pending(victim, orTryAgain));
    }
  }

  private void send(ToHost.Strike strike, Pending pending) {
    byFault.put(strike.fault().id(), pending);
    pending.run().host().link.send(strike);
  }

  private List<Run> select(Predicate<Run> wanted) {
    return running.stream().filter(wanted).toList();
  }

  private Fault newFault(Injection injection) {
    return dealer.injected(injection.kind(), injection.duration());
  }
}
