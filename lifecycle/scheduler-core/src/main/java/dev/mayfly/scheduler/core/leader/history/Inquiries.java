package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers those who ask whether the cluster is current, and the operator who accepts a loss. */
public final class Inquiries {
  /** Clients repeat their requests for as long as storage is away. */
  private static final int MOST_WAITING = 10_000;

  /** A client that still waits has repeated its request by then. */
  private static final long AWAITED_MS = 25_000;

  private final LeaderContext context;
  private final Vouching vouching;
  private final LostManifests adoption;

  /** Repeats of a request to accept a loss share one run. */
  private final List<Runnable> awaitingAcceptance = new ArrayList<>();

  private long acceptanceAskedAtMs;
  private int waiting;

  /** Whether the latest request to accept a loss allows that. */
  private boolean givesUpCommits;

  /** Why the acceptance that is being answered changed nothing, if it says. */
  private @Nullable String declined;

  /** That of the last acceptance, which may end between two tries of its request. */
  private LossReport report = new LossReport(List.of());

  public Inquiries(LeaderContext context, Vouching vouching, LostManifests adoption) {
    this.context = context;
    this.vouching = vouching;
    this.adoption = adoption;
  }

  public void received(Event.Vouch request) {
    long number = request.request();
    if (waiting == MOST_WAITING) {
      context.emit(
          new Effect.Refuse(
              number, new Refusal(Refusal.Reason.UNAVAILABLE, "storage does not answer")));
      return;
    }
    waiting++;
    if (request.kind().accepts()) {
      givesUpCommits = request.kind() == Event.Vouch.Kind.GIVE_UP_COMMITS;
      acceptanceAskedAtMs = context.nowMs();
    }
    vouching.look(() -> looked(request.kind(), () -> answer(number, request.kind())));
  }

  private void looked(Event.Vouch.Kind kind, Runnable answer) {
    boolean lost = vouching.loss() != null;
    if (kind.accepts() && lost) {
      accept(answer);
    } else if (kind.accepts() && report.lines().isEmpty()) {
      StoredReports.read(
          adoption.chores()::runForAll,
          context.state.catalog().era(),
          lines -> {
            if (awaitingAcceptance.isEmpty()) {
              report = new LossReport(lines);
            }
            answer.run();
          });
    } else if (kind == Event.Vouch.Kind.MARK && !lost) {
      vouching.mark(answer);
    } else {
      answer.run();
    }
  }

  private void accept(Runnable answer) {
    awaitingAcceptance.add(answer);
    if (awaitingAcceptance.size() == 1) {
      beginAcceptance();
    }
  }

  /** A disk that storage first shows when nobody is waiting is not the one that was meant. */
  private void beginAcceptance() {
    Runnable ended = () -> vouching.look(this::acceptanceEnded);
    DiskWitness witness = new DiskWitness(adoption.chores(), context.uniqueNumber(), ended);
    witness.place(
        onOneDisk -> {
          boolean awaited = context.since(acceptanceAskedAtMs) < AWAITED_MS;
          if (awaited && onOneDisk) {
            vouching.look(() -> fence(witness, ended));
          } else {
            witness.dismiss();
            if (awaited) {
              beginAcceptance();
            } else {
              ended.run();
            }
          }
        });
  }

  private void fence(DiskWitness witness, Runnable ended) {
    // The witness is on the right disk if that came back in time.
    if (vouching.loss() == null) {
      witness.giveUp();
    } else {
      Fence fence = new Fence(context, vouching.cluster(), witness);
      fence.raise(() -> restore(witness, fence, ended));
    }
  }

  /** One missing object can cost every later commit, so an operator must ask for that by name. */
  private void restore(DiskWitness witness, Fence fence, Runnable ended) {
    CatalogRecovery catalog = new CatalogRecovery(context, vouching, witness, fence);
    catalog.survey(
        () -> {
          Optional<String> cost = catalog.objection(givesUpCommits);
          if (cost.isEmpty()) {
            Restoration restoration =
                new Restoration(context, vouching, adoption, witness, fence, catalog, ended);
            if (context.state.markers().accepting()) {
              StoredReports.read(
                  witness::run,
                  context.state.catalog().lastServed().getSequence(),
                  lines -> report = restoration.start(lines));
            } else {
              report = restoration.start(List.of());
            }
          } else {
            declined = cost.get();
            fence.lift(witness::giveUp);
          }
        });
  }

  private void acceptanceEnded() {
    List<Runnable> answers = List.copyOf(awaitingAcceptance);
    awaitingAcceptance.clear();
    answers.forEach(Runnable::run);
    declined = null;
  }

  private void answer(long request, Event.Vouch.Kind kind) {
    waiting--;
    String loss = vouching.loss();
    context.emit(
        loss == null
            ? new Effect.Vouched(request, kind.accepts() ? report.lines() : List.of())
            : new Effect.Refuse(
                request,
                new Refusal(Refusal.Reason.STALE, Objects.requireNonNullElse(declined, loss))));
  }
}
