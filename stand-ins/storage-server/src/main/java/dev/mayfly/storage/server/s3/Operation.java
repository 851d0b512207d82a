package dev.mayfly.storage.server.s3;

import dev.mayfly.http.Response;
import dev.mayfly.storage.server.disk.StagedFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a request asks for, decided from its head.
 *
 * @param name as statistics show it
 * @param staged where the body goes; null to hold it in memory
 */
record Operation(String name, Kind kind, @Nullable StagedFile staged, Action action) {
  enum Kind {
    /** Runs on the network thread. */
    READ,
    /** Adds data, on a disk thread. */
    WRITE,
    /** Anything else that takes time, on a disk thread. */
    OTHER
  }

  /** Carries a request out, once its body has arrived and been checked. */
  interface Action {
    Response run(Payload body) throws IOException;
  }

  Operation(String name, Kind kind, Action action) {
    this(name, kind, null, action);
  }
}
