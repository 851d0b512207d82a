package dev.mayfly.replication;

import dev.mayfly.replication.AddressBook.Move;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a member tells another that is starting.
 *
 * @param vouchedFor as {@link LogListener#isVouchedFor}
 * @param caughtUp whether it has its floor, and its log has reached that
 * @param committed the last entry that it knows to be committed
 * @param openings those of its snapshot and its log, oldest first. Past {@link #MOST_OPENINGS} the
 *     oldest but one are forgotten
 * @param moved the members that it knows to have been replaced, at their new addresses
 */
record History(
    Report report,
    boolean vouchedFor,
    boolean caughtUp,
    long committed,
    List<Opening> openings,
    List<Move> moved) {
  static final int MOST_OPENINGS = 10_000;

  /**
   * Whether two logs can't both be of one history, so that Raft would mix them or overwrite
   * committed entries.
   *
   * @param seconded the openings that a majority holds, which count as committed
   */
  boolean conflictsWith(History other, Set<Opening> seconded) {
    return hasOtherLeadersThan(other)
        || wentPast(other, seconded)
        || other.wentPast(this, seconded);
  }

  private boolean hasOtherLeadersThan(History other) {
    Map<Long, Opening> own = new TreeMap<>();
    openings.forEach(opening -> own.put(opening.at().term(), opening));
    return other.openings.stream()
        .anyMatch(opening -> !own.getOrDefault(opening.at().term(), opening).equals(opening));
  }

  /** Whether it lacks an opening that the other has committed, and is not merely behind. */
  private boolean wentPast(History other, Set<Opening> seconded) {
    Set<Opening> own = Set.copyOf(openings);
    return other.openings.stream()
        .filter(each -> each.at().index() <= other.committed || seconded.contains(each))
        .filter(each -> !own.contains(each))
        .filter(each -> each.equals(other.openings.getFirst()) || remembers(each.at()))
        .findFirst()
        .filter(lacked -> reaches(lacked.at(), other))
        .isPresent();
  }

  private boolean remembers(Position place) {
    return openings.size() < MOST_OPENINGS || place.index() >= openings.get(1).at().index();
  }

  private boolean reaches(Position lacked, History other) {
    if (!report.gated()) {
      // It tells of new openings only as it applies them.
      return committed >= lacked.index();
    }
    // The entry just before an opening is Ratis's own, and is the same in every history.
    Position termStart = new Position(lacked.term(), lacked.index() - 1);
    if (report.last().equals(termStart)) {
      return !openings.isEmpty() && !other.openings.contains(openings.getLast());
    }
    return termStart.isBefore(report.last()) || committed >= termStart.index();
  }

  byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.write(report.encode());
    out.writeBoolean(vouchedFor);
    out.writeBoolean(caughtUp);
    out.writeLong(committed);
    Opening.write(openings, out);
    for (Move move : moved) {
      out.writeUTF(AddressBook.format(move.to()));
      out.writeInt(move.number());
    }
    return bytes.toByteArray();
  }

  static History decode(byte[] bytes) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
    Report report = Report.decode(in.readNBytes(Report.BYTES));
    boolean vouchedFor = in.readBoolean();
    boolean caughtUp = in.readBoolean();
    long committed = in.readLong();
    List<Opening> openings = Opening.read(in);
    List<Move> moved = new ArrayList<>();
    while (in.available() > 0) {
      moved.add(new Move(AddressBook.parse(in.readUTF()), in.readInt()));
    }
    return new History(report, vouchedFor, caughtUp, committed, openings, moved);
  }
}
