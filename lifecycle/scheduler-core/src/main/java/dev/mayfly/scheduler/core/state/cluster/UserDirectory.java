package dev.mayfly.scheduler.core.state.cluster;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.UserRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Every user that a cluster has had. It only grows, and gives the same result in whatever order it
 * gets their versions, so copies of any age can be joined and none undoes a removal. Immutable.
 */
public final class UserDirectory {
  /** From this level on, the log has the users. */
  public static final int LEVEL = 7;

  public static final UserDirectory EMPTY = new UserDirectory(new TreeMap<>());

  /** Two histories may give a user different versions of one number. */
  private static final Comparator<UserRecord> LATER =
      Comparator.comparing(UserRecord::getRemoved)
          .thenComparingLong(UserRecord::getVersion)
          .thenComparing(UserRecord::getTrustValue, Comparator.reverseOrder())
          .thenComparing(UserRecord::toByteString, ByteString.unsignedLexicographicalComparator());

  private static final BinaryOperator<UserRecord> LESS_TRUSTED =
      BinaryOperator.minBy(Comparator.comparingInt(UserRecord::getTrustValue));

  private final SortedMap<String, UserRecord> byId;
  private final Map<String, UserRecord> byTokenHash = new HashMap<>();

  private UserDirectory(SortedMap<String, UserRecord> byId) {
    this.byId = byId;
    for (UserRecord user : byId.values()) {
      if (!user.getRemoved()) {
        user.getTokenHashesList().forEach(hash -> byTokenHash.merge(hash, user, LESS_TRUSTED));
      }
    }
  }

  /** This one, if it has all of these versions or later ones. */
  public UserDirectory with(Collection<UserRecord> versions) {
    List<UserRecord> news = newsAmong(versions);
    if (news.isEmpty()) {
      return this;
    }
    SortedMap<String, UserRecord> joined = new TreeMap<>(byId);
    news.forEach(user -> joined.merge(user.getId(), user, BinaryOperator.maxBy(LATER)));
    return new UserDirectory(joined);
  }

  /** Those that it lacks, and has no later version of. */
  public List<UserRecord> newsAmong(Collection<UserRecord> versions) {
    return versions.stream()
        .filter(
            user ->
                byId(user.getId())
                    .filter(own -> own.equals(user) || LATER.compare(own, user) > 0)
                    .isEmpty())
        .toList();
  }

  /** In order of id, with the removed ones. */
  public Collection<UserRecord> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public boolean isEmpty() {
    return byId.isEmpty();
  }

  public Optional<UserRecord> byId(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  public Optional<UserRecord> withToken(String hash) {
    return Optional.ofNullable(byTokenHash.get(hash));
  }

  /** All who have had a name. SQL folds the case of names, so this does too. */
  public List<UserRecord> named(String name) {
    return byId.values().stream().filter(user -> user.getName().equalsIgnoreCase(name)).toList();
  }

  /** Rises with each change that an administrator makes. */
  public long basis() {
    return byId.values().stream().mapToLong(UserRecord::getVersion).sum();
  }
}
