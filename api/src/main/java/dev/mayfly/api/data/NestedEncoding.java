package dev.mayfly.api.data;

/**
 * How a vector holds an ARRAY, a MAP or a ROW: as the bytes of its members, one after another. In
 * their canonical form, in which maps are sorted by key and no zero is negative, equal values have
 * equal bytes, and bytes sort as their values do. The planner gives keys that form, so whatever
 * hashes, sorts or saves text does the same for these. Only running jobs store these bytes.
 *
 * <p>A member is a tag and then, by the tag:
 *
 * <ul>
 *   <li>The fewest bytes of a flag, an integer, an unscaled decimal, a date or a time, highest
 *       first. The tag's distance from {@link #ZERO} or {@link #MINUS_ONE} counts them.
 *   <li>The eight bytes of a double. There is one NaN.
 *   <li>The eight bytes of an instant, and the four of its zone's key. Its canonical zone is UTC.
 *   <li>Text and an {@link #END}, with the bytes 0 and 1 written as 1 1 and 1 2.
 *   <li>The members of an inner value and an {@link #END}.
 *   <li>Nothing, for a null, which sorts last.
 * </ul>
 *
 * <p>A map's members are a key and a value for each entry, in the order in which they came.
 */
final class NestedEncoding {
  static final byte END = 0;
  static final byte ESCAPE = 1;
  static final byte MINUS_ONE = 0x3f;
  static final byte ZERO = 0x40;
  static final byte DOUBLE = 0x60;
  static final byte TEXT = 0x61;
  static final byte INNER = 0x62;
  static final byte ZONED = 0x63;
  static final byte NULL = 0x7f;

  private NestedEncoding() {}

  /** The bytes after an integer's tag. */
  static int width(byte tag) {
    return tag >= ZERO ? tag - ZERO : MINUS_ONE - tag;
  }

  /** Returns the end of the member that starts at an index. */
  static int pastMember(byte[] bytes, int from) {
    int at = from;
    int open = 0;
    do {
      byte tag = bytes[at++];
      switch (tag) {
        case TEXT -> {
          while (bytes[at] != END) {
            at++;
          }
          at++;
        }
        case INNER -> open++;
        case END -> open--;
        case DOUBLE -> at += Long.BYTES;
        case ZONED -> at += Long.BYTES + Integer.BYTES;
        case NULL -> {}
        default -> at += width(tag);
      }
    } while (open > 0);
    return at;
  }
}
