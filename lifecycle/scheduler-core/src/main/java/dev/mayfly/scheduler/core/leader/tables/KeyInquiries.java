package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CommitSummary;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client that its statement is a repeat, so that it need not plan. Where that is not sure,
 * it says nothing, and the client's job finds out while it holds the key.
 */
public final class KeyInquiries {
  /** Clients repeat their requests for as long as storage is away. */
  private static final int MOST_WAITING = 1000;

  private static final CommitKeyStatus NOT_KNOWN = new CommitKeyStatus(null, null, null);

  private final LeaderContext context;
  private final Vouching vouching;
  private final SpentKeys keys;
  private int waiting;

  public KeyInquiries(
      LeaderContext context, Chores chores, Vouching vouching, Transactions transactions) {
    this.context = context;
    this.vouching = vouching;
    keys = new SpentKeys(context, chores, transactions.loggedKeys());
  }

  public void received(Event.AskKey request) {
    Optional<Job> holder = holderOf(request.key());
    if (holder.isPresent()) {
      Job job = holder.get();
      boolean joins =
          job.analyst().equals(request.caller().analyst())
              && job.transaction().getStatementHash().equals(request.key().statementHash());
      context.emit(
          new Effect.KeyAnswer(
              request.request(), joins ? new CommitKeyStatus(null, job.id(), null) : NOT_KNOWN));
      return;
    }
    if (waiting == MOST_WAITING) {
      answer(request, new SpentKeys.Unspent());
      return;
    }
    waiting++;
    BooleanSupplier unbroken = vouching.unbroken();
    boolean trusted = vouching.trusted();
    keys.find(
        request.key(),
        // Only a plan shows who else shares the work.
        commit ->
            commit.getAnalyst().equals(request.caller().analyst())
                || (!commit.getIdle()
                    && commit.getStatementHash().equals(request.key().statementHash())),
        () -> true,
        standing -> {
          waiting--;
          // The mark of a job that has begun meanwhile may be of a commit that is not yet served.
          if (standing instanceof SpentKeys.Unspent
              || !trusted
              || holderOf(request.key()).isPresent()) {
            answer(request, new SpentKeys.Unspent());
          } else {
            vouching.look(
                () ->
                    answer(request, unbroken.getAsBoolean() ? standing : new SpentKeys.Unspent()));
          }
        });
  }

  private Optional<Job> holderOf(CommitKey key) {
    return context.state.activeJobs().stream()
        .filter(job -> job.holdsKey() && job.transaction().getKey().equals(key.key()))
        .findFirst();
  }

  private void answer(Event.AskKey request, SpentKeys.Standing standing) {
    long number = request.request();
    context.emit(
        switch (standing) {
          case SpentKeys.Repeat(CommitSummary commit)
              when maySee(request.caller(), commit.getAnalyst())
                  || (request.colleague() && mayRead(request.caller(), commit)) ->
              new Effect.KeyAnswer(
                  number,
                  new CommitKeyStatus(
                      ApiForms.of(commit, CommitStatus.Outcome.REPEAT), null, null));
          case SpentKeys.Refused(String reason, String analyst)
              when !analyst.isEmpty()
                  && (request.colleague() || maySee(request.caller(), analyst)) ->
              new Effect.Refuse(number, new Refusal(Refusal.Reason.CONFLICT, reason));
          case SpentKeys.Standing _ ->
              new Effect.KeyAnswer(number, new CommitKeyStatus(null, null, resumable(request)));
        });
  }

  private @Nullable String resumable(Event.AskKey request) {
    return context
        .state
        .lastResumable(
            request.caller().analyst(),
            job ->
                job.resumableWork()
                    .orElseThrow()
                    .spec()
                    .getTransaction()
                    .getKey()
                    .equals(request.key().key()))
        .map(Job::id)
        .orElse(null);
  }

  /** A colleague's repeat could not be planned on a catalog that it has already changed. */
  private boolean mayRead(Event.Caller caller, CommitSummary commit) {
    var catalog = new CatalogView(context.state.catalog().served());
    List<Read> tables =
        commit.getWrittenList().stream()
            .flatMap(table -> Stream.ofNullable(catalog.byId(table.getId())))
            .map(Read::of)
            .toList();
    return catalog.rightsOf(caller).denial(Transaction.reading(tables)).isEmpty();
  }

  /** Anyone else submits a job, whose rights are judged before its key is looked at. */
  private static boolean maySee(Event.Caller caller, String spender) {
    return caller.admin() || spender.equals(caller.analyst());
  }
}
