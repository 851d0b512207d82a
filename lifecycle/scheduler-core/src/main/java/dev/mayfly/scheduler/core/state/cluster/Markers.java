package dev.mayfly.scheduler.core.state.cluster;

import dev.mayfly.proto.Marker;
import dev.mayfly.proto.SavedMarkers;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of the markers in the bucket. A marker is intended in the log, then written,
 * then confirmed in the log. So the bucket never holds one that a current log did not intend, and a
 * current bucket holds the last that was confirmed.
 */
public final class Markers {
  /** Markers below this no longer say anything, and may be deleted. */
  private long floor;

  /** Every intent from the floor up, in order. */
  private final List<MarkerKey> intended = new ArrayList<>();

  /** Whether the marker at the floor was confirmed. Not so in a new log, or just after a loss. */
  private boolean floorConfirmed;

  /** When the store took the confirmed marker, by its own clock. Zero if that is not known. */
  private long storedAtMs;

  private boolean inherited;
  private boolean accepting;
  private long era;

  public long storedAtMs() {
    return storedAtMs;
  }

  /** Whether only 0.3.0 or an earlier version has vouched for this log. Those know no receipts. */
  public boolean inherited() {
    return inherited;
  }

  /** Whether the acceptance of a loss has begun to change the log, and has not finished. */
  public boolean accepting() {
    return accepting;
  }

  /** Changes when an acceptance begins, and again when it has finished. */
  public long era() {
    return era;
  }

  @ForRules
  public Verdict setAccepting(boolean now) {
    accepting = now;
    era++;
    return Verdict.DONE;
  }

  public long floor() {
    return floor;
  }

  /** Whether this log has never intended a marker. */
  public boolean isBlank() {
    return floor == 0 && intended.isEmpty();
  }

  /** The last marker that was confirmed. */
  public @Nullable MarkerKey confirmed() {
    return floorConfirmed ? intended.getFirst() : null;
  }

  /** The last marker that was intended. There must be one. */
  public MarkerKey newest() {
    return intended.getLast();
  }

  /** Whether a marker comes from a history that this log does not have. */
  public boolean isUnknown(MarkerKey marker) {
    return marker.sequence() >= floor && !intended.contains(marker);
  }

  @ForRules
  public Verdict intend(Marker marker) {
    intended.add(new MarkerKey(next(), marker.getCluster(), marker.getNonce()));
    return Verdict.DONE;
  }

  /** The number that the next marker will get. */
  public long next() {
    return intended.isEmpty() ? floor : newest().sequence() + 1;
  }

  @ForRules
  public Verdict confirm(long sequence, long atMs) {
    if (sequence < floor || sequence >= next()) {
      return Verdict.REFUSED;
    }
    floor = sequence;
    floorConfirmed = true;
    inherited = false;
    storedAtMs = atMs;
    intended.removeIf(marker -> marker.sequence() < sequence);
    return Verdict.DONE;
  }

  /** Gives up every marker so far, and those below {@code sequence} that the log never knew. */
  @ForRules
  public void restartAt(long sequence) {
    floor = Math.max(next(), sequence);
    floorConfirmed = false;
    inherited = false;
    intended.clear();
  }

  public SavedMarkers save() {
    SavedMarkers.Builder saved =
        SavedMarkers.newBuilder()
            .setFloor(floor)
            .setFloorConfirmed(floorConfirmed)
            .setStoredAtMs(storedAtMs)
            .setInherited(inherited)
            .setAccepting(accepting)
            .setEra(era);
    for (MarkerKey marker : intended) {
      saved.addIntended(Marker.newBuilder().setCluster(marker.writer()).setNonce(marker.nonce()));
    }
    return saved.build();
  }

  @ForRules
  public void load(SavedMarkers saved) {
    floor = saved.getFloor();
    floorConfirmed = saved.getFloorConfirmed();
    storedAtMs = saved.getStoredAtMs();
    inherited = saved.getInherited();
    accepting = saved.getAccepting();
    era = saved.getEra();

    saved.getIntendedList().forEach(this::intend);
  }
}
