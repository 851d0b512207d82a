package dev.mayfly.storage;

/**
 * What replies have shown of the disk that gave them. Only the bundled store shows anything.
 *
 * @param replies how many have stated the number of their disk's newest marker
 * @param marker that number as it now stands, or -1 if the disk has no marker
 * @param setbacks how often a disk was older than one that had answered before it was asked
 */
public record DiskSeen(long replies, long marker, long setbacks) {
  public static final DiskSeen NOTHING = new DiskSeen(0, -1, 0);

  /**
   * Replies may overtake each other, so each is compared with what was known as its request left.
   */
  public DiskSeen after(long stated, DiskSeen whenAsked) {
    return stated < whenAsked.marker
        ? new DiskSeen(replies + 1, stated, setbacks + 1)
        : new DiskSeen(replies + 1, Math.max(marker, stated), setbacks);
  }
}
