package dev.mayfly.scheduler.core.state.keys;

import dev.mayfly.proto.ClosedTry;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The latest tries at a submit that were refused for good, given up or forgotten. A copy of one may
 * still be on its way, and must not take a path or remove an output after its client has gone.
 */
public final class ClosedTries {
  private static final int MOST = 4096;

  private record Try(SubmitKey key, String id) {}

  private final SequencedMap<Try, ClosedTry> closed = new LinkedHashMap<>();

  /** The answer that this very request has had. */
  public Optional<Refusal> refusalOf(ReserveJob request) {
    return Optional.ofNullable(closed.get(new Try(SubmitKey.of(request), request.getTryId())))
        .filter(known -> known.getRequest().isEmpty() || known.getRequest().equals(asked(request)))
        .map(known -> new Refusal(Refusal.Reason.valueOf(known.getReason()), known.getMessage()));
  }

  /** Without an id, a copy of a submit can't be told from a new try. A removal's key is its id. */
  @ForRules
  public void refused(ReserveJob request, Refusal refusal) {
    if (refusal.retryAfterSeconds() == 0
        && (!request.getTryId().isEmpty() || request.getRemove())) {
      close(SubmitKey.of(request), request.getTryId(), asked(request), refusal);
    }
  }

  @ForRules
  public void givenUp(SubmitKey key, String id) {
    close(key, id, "", new Refusal(Refusal.Reason.EXPIRED, "this try was given up; submit anew"));
  }

  /** The start of the history bars a job's first try, but those that joined it may be recent. */
  @ForRules
  public void forgotten(Job job) {
    var refusal =
        new Refusal(
            Refusal.Reason.EXPIRED,
            "this try belongs to job " + job.id() + ", which has left the history; submit anew");
    job.tries.keySet().stream()
        .filter(id -> !id.isEmpty() && !id.equals(job.reservation.getTryId()))
        .forEach(id -> close(SubmitKey.of(job.reservation), id, "", refusal));
  }

  private static String asked(ReserveJob request) {
    return String.join(
        " ",
        request.getRequestHash(),
        request.getInputHash(),
        request.getPlannedAfter(),
        Long.toString(request.getFirstTriedAtMs()),
        Long.toString(request.hasReadVersion() ? request.getReadVersion() : -1),
        Boolean.toString(request.getReplace()),
        request.getOutput());
  }

  private void close(SubmitKey key, String id, String request, Refusal refusal) {
    add(
        ClosedTry.newBuilder()
            .setAnalyst(key.analyst())
            .setKey(key.key())
            .setTryId(id)
            .setRequest(request)
            .setReason(refusal.reason().name())
            .setMessage(refusal.message())
            .build());
  }

  @ForRules
  public void add(ClosedTry one) {
    closed.putLast(new Try(new SubmitKey(one.getAnalyst(), one.getKey()), one.getTryId()), one);
    if (closed.size() > MOST) {
      closed.pollFirstEntry();
    }
  }

  public Collection<ClosedTry> all() {
    return closed.values();
  }
}
