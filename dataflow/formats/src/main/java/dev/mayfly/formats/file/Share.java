package dev.mayfly.formats.file;

/**
 * The bytes {@code [from, to)} that the plan gave to one task. Every task that is later split from
 * it knows the same share, so they all agree on what a position means.
 *
 * @param reach how far a reader may move either end to a better place. The task on the other side
 *     has the same reach, and so moves it to the same place.
 */
public record Share(long from, long to, long reach) {
  /** For a task whose readers need not know where the plan cut. */
  public static final Share ALL = new Share(0, Long.MAX_VALUE, 0);

  /** The part of it that lies in a file at this position, as offsets in that file. */
  public Share inFile(long start, long size) {
    return new Share(Math.clamp(from - start, 0, size), Math.clamp(to - start, 0, size), reach);
  }
}
