package dev.mayfly.scheduler.server.http;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.UserRecord;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.LoggerFactory;

/**
 * The bucket's copies of the users: one object for each version, which is never changed or deleted.
 * Its name has a signature, since trusted users can write to the bucket.
 */
record StoredUsers(ObjectStore store, Tickets secrets) {
  private static final int CONCURRENT_REQUESTS = 16;
  private static final int MOST_BYTES = 1 << 20;

  /**
   * What one listing has shown.
   *
   * @param unknown the versions in it that the caller did not have
   */
  record Survey(Set<String> keys, List<UserRecord> unknown) {}

  private interface Request<T, R> {
    R send(T subject) throws IOException;
  }

  Survey survey(UserDirectory known) throws IOException {
    Set<String> own = known.all().stream().map(this::keyOf).collect(Collectors.toSet());
    Map<Boolean, List<String>> byOwn =
        store.list(folder()).stream()
            .filter(object -> object.size() <= MOST_BYTES)
            .map(ObjectInfo::key)
            .collect(Collectors.partitioningBy(own::contains));
    List<UserRecord> read =
        forEach(byOwn.getOrDefault(false, List.of()), this::read).stream()
            .flatMap(Optional::stream)
            .toList();
    Set<String> sound = new HashSet<>(byOwn.getOrDefault(true, List.of()));
    read.forEach(user -> sound.add(keyOf(user)));
    return new Survey(sound, read);
  }

  /** Stores those of these versions that a survey has not shown. */
  void complete(Survey survey, Collection<UserRecord> versions) throws IOException {
    put(versions.stream().filter(user -> !survey.keys().contains(keyOf(user))).toList());
  }

  void put(List<UserRecord> versions) throws IOException {
    var _ = forEach(versions, user -> store.put(keyOf(user), user.toByteArray()));
  }

  private Optional<UserRecord> read(String key) throws IOException {
    Optional<UserRecord> user;
    try {
      user =
          Optional.of(UserRecord.parseFrom(store.get(key))).filter(read -> keyOf(read).equals(key));
    } catch (InvalidProtocolBufferException e) {
      user = Optional.empty();
    }
    if (user.isEmpty()) {
      LoggerFactory.getLogger(StoredUsers.class).warn("{} is damaged or forged", key);
    }
    return user;
  }

  private String folder() {
    return Layout.USERS + secrets.clusterId() + "/";
  }

  private String keyOf(UserRecord user) {
    return folder()
        + user.getId()
        + "-"
        + user.getVersion()
        + "-"
        + secrets.signUser(user.toByteArray());
  }

  private static <T, R> List<R> forEach(List<T> subjects, Request<T, R> request)
      throws IOException {
    Function<T, R> unchecked =
        subject -> {
          try {
            return request.send(subject);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    try {
      return subjects.stream()
          .gather(Gatherers.mapConcurrent(CONCURRENT_REQUESTS, unchecked))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
