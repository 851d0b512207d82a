package dev.mayfly.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An operator's requests to take the floor without every answer that it needs. Each is judged by
 * the next round of questions, and none is kept for a later state of the cluster. Thread-safe.
 */
final class Overrides {
  private final Quorum quorum;

  /** Beside the log, so that it goes wherever that goes. */
  private final Path caughtUpAmongFive;

  private @Nullable CompletableFuture<Void> requested;

  Overrides(LogSettings settings) {
    quorum = settings.quorum();
    caughtUpAmongFive = LogFolder.ratisDir(settings).resolve("caught-up-among-five");
  }

  synchronized CompletableFuture<Void> request() {
    if (requested == null) {
      requested = new CompletableFuture<>();
    }
    return requested;
  }

  synchronized @Nullable CompletableFuture<Void> take() {
    CompletableFuture<Void> taken = requested;
    requested = null;
    return taken;
  }

  void noteCaughtUp() throws IOException {
    if (isNewAmongFive()) {
      SyncedFiles.replace(caughtUpAmongFive, new byte[0]);
    }
  }

  /** Until then it can't know that the three, from which five may have grown, have ended. */
  private boolean isNewAmongFive() {
    return quorum.startsWithOneSilent() && !Files.exists(caughtUpAmongFive);
  }

  /** Why these answers give no floor even on an operator's word. */
  Optional<String> objection(Position own, int counted, List<Prober.Answer<History>> answers) {
    if (isNewAmongFive()) {
      return Optional.of(
          "its folder has never caught up as one of five, so it is not current. Start or replace"
              + " the missing members");
    }
    if (answers.stream().anyMatch(answer -> answer.failure() instanceof Wire.RefusedException)) {
      return Optional.of("a member that refuses it is running, and may be part of a majority");
    }
    if (own.equals(Position.EMPTY)) {
      return Optional.of(
          "its log is empty, so it is not current. Start or replace the missing members");
    }
    return counted >= quorum.supporters()
        ? Optional.empty()
        : Optional.of("those that answer make no majority with it. Start more of them first");
  }
}
