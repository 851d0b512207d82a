package dev.mayfly.operators.reuse;

import dev.mayfly.operators.exchange.StoredSegment;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Some files of a view's table, and the data files of the view that have their rows and no others.
 * It is kept or computed again as a whole.
 *
 * @param number marks its rows on their way to the writers
 * @param bytes the size of the table's files
 * @param data empty until its job has run. They have no notes
 */
public record Layer(int number, long bytes, List<Piece> pieces, List<StoredSegment> data)
    implements Serializable {
  /**
   * Its files in one of the table's parts.
   *
   * @param conditions a fingerprint of the filters that some row of that part may fail
   * @param fingerprints those of the files, which the halves of their digest confirm
   */
  record Piece(String part, String conditions, long high, long low, int[] fingerprints)
      implements Serializable {}

  Layer with(List<StoredSegment> written) {
    return new Layer(number, bytes, pieces, written);
  }

  void write(DataOutputStream out) throws IOException {
    out.writeInt(number);
    out.writeLong(bytes);
    out.writeInt(pieces.size());
    for (Piece piece : pieces) {
      out.writeUTF(piece.part);
      out.writeUTF(piece.conditions);
      out.writeLong(piece.high);
      out.writeLong(piece.low);
      ByteBuffer all = ByteBuffer.allocate(Integer.BYTES * piece.fingerprints.length);
      all.asIntBuffer().put(piece.fingerprints);
      out.writeInt(piece.fingerprints.length);
      out.write(all.array());
    }
    StoredParts.write(data, out);
  }

  static Layer read(DataInputStream in) throws IOException {
    StoredParts.Item<Piece> piece =
        () ->
            new Piece(in.readUTF(), in.readUTF(), in.readLong(), in.readLong(), fingerprintsIn(in));
    return new Layer(
        in.readInt(), in.readLong(), StoredParts.list(in, piece), StoredParts.segmentsIn(in));
  }

  private static int[] fingerprintsIn(DataInputStream in) throws IOException {
    int[] all = new int[in.readInt()];
    ByteBuffer.wrap(in.readNBytes(Integer.BYTES * all.length)).asIntBuffer().get(all);
    return all;
  }
}
