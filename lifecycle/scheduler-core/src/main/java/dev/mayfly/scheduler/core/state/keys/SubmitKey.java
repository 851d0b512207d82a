package dev.mayfly.scheduler.core.state.keys;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.KeyMarks;
import java.util.regex.Pattern;

/** An analyst's name for a submit. */
public record SubmitKey(String analyst, String key) {

  /** How a gateway names a statement's tries: the statement, then the number of the try. */
  public static final Pattern ROUND = Pattern.compile("(statement-\\p{XDigit}{32}#)(\\d{1,9})");

  public static SubmitKey of(ReserveJob request) {
    return new SubmitKey(request.getAnalyst(), request.getKey());
  }

  /** Whether a request's key is to be known for good once it has succeeded. */
  public static boolean lasts(ReserveJob request) {
    return !request.getRemove()
        && KeyMarks.areDue(request.getOutput(), request.getRetry(), request.hasPlannedAfter());
  }

  /** Whether a gateway has named a try with this submit key. */
  public static boolean isAGateways(String key) {
    return ROUND.matcher(key).matches();
  }
}
