package dev.mayfly.tables.load;

import dev.mayfly.api.task.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a load needs of a {@link Part} to tell which files it has, in 12 bytes for each.
 *
 * @param hashes the {@link LoadedFile#hash} of each entry
 * @param nameHashes the {@link LoadedFile#nameHash} of each
 */
record PartIndex(List<Block> blocks, long[] hashes, int[] nameHashes) {
  static final String EXTENSION = "hashes";

  /** The most entries in a block. */
  static final int BLOCK = 256;

  private static final int FORMAT = 1;

  /**
   * The entries from {@code start} up to {@code end}, whose lines are read together.
   *
   * @param offset where those lie in the part's names
   */
  record Block(String first, String last, int start, int end, long offset, int length) {}

  byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeByte(FORMAT);
    out.writeInt(blocks.size());
    for (Block block : blocks) {
      out.writeUTF(block.first);
      out.writeUTF(block.last);
      out.writeInt(block.end - block.start);
      out.writeInt(block.length);
    }
    ByteBuffer numbers = ByteBuffer.allocate(hashes.length * (Long.BYTES + Integer.BYTES));
    numbers.asLongBuffer().put(hashes);
    numbers.position(hashes.length * Long.BYTES).asIntBuffer().put(nameHashes);
    out.write(numbers.array());
    return bytes.toByteArray();
  }

  static PartIndex decode(byte[] bytes) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
    if (in.readByte() != FORMAT) {
      throw new BadInputException(LoadRecord.TOO_NEW);
    }
    List<Block> blocks = new ArrayList<>();
    int entries = 0;
    long offset = 0;
    for (int left = in.readInt(); left > 0; left--) {
      Block block =
          new Block(
              in.readUTF(), in.readUTF(), entries, entries + in.readInt(), offset, in.readInt());
      blocks.add(block);
      entries = block.end;
      offset += block.length;
    }
    var index = new PartIndex(blocks, new long[entries], new int[entries]);
    ByteBuffer numbers = ByteBuffer.wrap(bytes).position(bytes.length - in.available()).slice();
    numbers.asLongBuffer().get(index.hashes);
    numbers.position(entries * Long.BYTES).asIntBuffer().get(index.nameHashes);
    return index;
  }
}
