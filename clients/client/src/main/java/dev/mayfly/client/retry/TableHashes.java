package dev.mayfly.client.retry;

import dev.mayfly.scheduler.api.InputListing;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A short hash of what a plan reads in each of its tables, to tell a clean-up from a change. They
 * follow a {@link Fingerprint} in a listing, each as a note.
 */
public record TableHashes(List<String> hashes) {
  private static final int MOST = 10;
  private static final int CHARACTERS = 8;

  static TableHashes of(Collection<String> hashes) {
    return new TableHashes(hashes.stream().map(hash -> hash.substring(0, CHARACTERS)).toList());
  }

  public static TableHashes in(@Nullable String listing) {
    return new TableHashes(
        Stream.of(
                Objects.requireNonNullElse(listing, "").split(Pattern.quote(InputListing.NOTE), -1))
            .skip(1)
            .toList());
  }

  /** Empty for a plan of too many tables, whose clean-up is then not recognised. */
  public String text() {
    return hashes.size() > MOST
        ? ""
        : hashes.stream().map(hash -> InputListing.NOTE + hash).collect(Collectors.joining());
  }

  public boolean isOfOneTable() {
    return hashes.size() == 1;
  }

  public boolean hasLostSomeTo(TableHashes now) {
    return now.hashes.size() < hashes.size() && include(now);
  }

  public boolean include(TableHashes now) {
    return hashes.containsAll(now.hashes);
  }
}
