package dev.mayfly.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one of three members, whose settings now list five, becomes one of five.
 *
 * <p>That is safe at any moment. Members of three and of five take nothing from each other, and the
 * first of five to get a floor has heard from all four others, so the three have all ended by then.
 * The wait here only keeps the cluster from stopping for a member that is not ready.
 */
final class Growth {
  /** How far a member is on the way to the members that another asks about. The ordinal is sent. */
  enum Readiness {
    OTHER_SETTINGS,
    READY,
    GROWN
  }

  private final LogSettings wanted;
  private final LogSettings active;
  private final Handshake handshake;
  private volatile String waitingFor = "the others";

  Growth(LogSettings wanted, LogSettings active, Handshake handshake) {
    this.wanted = wanted;
    this.active = active;
    this.handshake = handshake;
  }

  boolean isPending() {
    return !wanted.names().equals(active.names());
  }

  @Nullable String waitingFor() {
    return isPending() ? waitingFor : null;
  }

  /** An empty folder is one of five from the start, which says nothing of the cluster. */
  byte[] answer(byte[] question, Position last) {
    Readiness readiness;
    if (!new String(question, StandardCharsets.UTF_8).equals(wanted.names().toString())) {
      readiness = Readiness.OTHER_SETTINGS;
    } else {
      readiness = isPending() || last.equals(Position.EMPTY) ? Readiness.READY : Readiness.GROWN;
    }
    return new byte[] {(byte) readiness.ordinal()};
  }

  /** Asks the four others. It is time once all are ready, or one has gone ahead. */
  boolean isDue() {
    List<String> unready = new ArrayList<>();
    for (String name : wanted.names()) {
      try {
        Readiness readiness = name.equals(wanted.name()) ? Readiness.READY : ask(name);
        if (readiness == Readiness.GROWN) {
          return true;
        } else if (readiness == Readiness.OTHER_SETTINGS) {
          unready.add(name + " (its settings list other members)");
        }
      } catch (IOException e) {
        unready.add(name + " (" + e.getMessage() + ")");
      }
    }
    if (!unready.isEmpty()) {
      waitingFor = String.join(" and ", unready);
    }
    return unready.isEmpty();
  }

  private Readiness ask(String name) throws IOException {
    byte[] question = wanted.names().toString().getBytes(StandardCharsets.UTF_8);
    try (PeerLink link = new PeerLink(name, new AddressBook(wanted), handshake, () -> {})) {
      return Readiness.values()[link.call(PeerCall.GROWTH, question, PeerLink.QUICK)[0]];
    }
  }
}
