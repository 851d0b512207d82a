package dev.mayfly.storage;

import java.time.Instant;
import java.time.InstantSource;

/** The time with which requests are signed. A store refuses one that is far from its own. */
public interface SigningClock extends InstantSource {
  SigningClock MACHINE = Instant::now;

  /** Hears the {@code Date} header of each of the store's replies, which is "" if it has none. */
  default void storeShowed(String date) {}
}
