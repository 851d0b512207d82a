package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.EntryName;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code accept-loss}, once the log and the bucket agree.
 *
 * @param stamp as in {@link Vouched}
 * @param givenUp what this leader's last acceptance gave up, in lines for the operator. Schedulers
 *     up to 0.5.0 do not say.
 * @param toExpire the tables whose next expiry renews a deletion that was cancelled
 * @param toRefresh the materialized views whose next refresh does
 */
public record AcceptedLoss(
    boolean current,
    @Nullable String stamp,
    List<String> givenUp,
    List<EntryName> toExpire,
    List<EntryName> toRefresh) {
  public AcceptedLoss {
    givenUp = Objects.requireNonNullElse(givenUp, List.of());
    toExpire = Objects.requireNonNullElse(toExpire, List.of());
    toRefresh = Objects.requireNonNullElse(toRefresh, List.of());
  }
}
