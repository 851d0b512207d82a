package dev.mayfly.scheduler.server.http;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.SavedUsers;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's own copy of the users, which takes the place of the users file. With it, a member
 * whose log is empty or old still knows the administrators, and who has been removed. Members may
 * share one: each puts back whatever another has overwritten.
 */
final class LocalUsers {
  private static final Logger LOG = LoggerFactory.getLogger(LocalUsers.class);

  private final Path usersFile;
  private final Path copy;

  LocalUsers(Path usersFile) {
    this.usersFile = usersFile.toAbsolutePath();
    copy = sibling("-known");
  }

  private Path sibling(String ending) {
    return usersFile.resolveSibling(usersFile.getFileName() + ending);
  }

  boolean exist() {
    return Files.exists(copy);
  }

  /** A damaged copy counts as none, since the log and the bucket have the users too. */
  UserDirectory read() throws IOException {
    return exist()
        ? CatalogObjects.decode(ByteString.copyFrom(Files.readAllBytes(copy)), SavedUsers.parser())
            .map(saved -> UserDirectory.EMPTY.with(saved.getUsersList()))
            .orElse(UserDirectory.EMPTY)
        : UserDirectory.EMPTY;
  }

  /** Adds some users to the copy, and returns all that it then has. */
  synchronized UserDirectory join(UserDirectory users) throws IOException {
    UserDirectory stored = read();
    UserDirectory joined = stored.with(users.all());
    if (!joined.equals(stored)) {
      Path draft = Files.createTempFile(copy.resolveSibling(""), "users", ".tmp");
      try {
        SavedUsers saved = SavedUsers.newBuilder().addAllUsers(joined.all()).build();
        Files.write(draft, CatalogObjects.encode(saved).toByteArray(), WRITE, SYNC);
        Files.move(draft, copy, ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    }
    if (!joined.isEmpty() && Files.exists(usersFile)) {
      putFileAway();
    }
    return joined;
  }

  /** So that whoever would remove a user by deleting a line finds that it can't be done. */
  private void putFileAway() throws IOException {
    Path away = sibling("-imported");
    try {
      Files.move(usersFile, away, ATOMIC_MOVE);
      LOG.info("{} is now {}, and counts no more; 'mayfly user' changes users", usersFile, away);
    } catch (NoSuchFileException _) {
      // Another member was first.
    }
  }
}
