package dev.mayfly.simulation.job;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.protocol.Limits;
import java.nio.ByteBuffer;

/**
 * What a stage's tasks do. It travels in the grant, as real code does.
 *
 * @param wide whether each row gets a segment with a long name, so that the stage's segment list
 *     outgrows a grant
 * @param badPosition where the input is malformed, or -1
 * @param merges whether it copies the rows of a merge, and not makes rows of its own
 */
public record StageCode(
    Holding holding, int positions, int stepMs, boolean wide, int badPosition, boolean merges) {
  /** Where rows are at a checkpoint. All but the first hold them until the task ends. */
  public enum Holding {
    SEGMENTS,
    INLINE_STATE,
    STORED_STATE,
    KEPT_OBJECTS
  }

  /** By how much a step advances a task's position. */
  public long stride() {
    return merges ? Limits.MERGE_POSITIONS / positions : 1;
  }

  StageCode mended() {
    return new StageCode(holding, positions, stepMs, wide, -1, merges);
  }

  public Blob encode() {
    ByteBuffer bytes = ByteBuffer.allocate(6 * Integer.BYTES);
    bytes.putInt(holding.ordinal()).putInt(positions).putInt(stepMs);
    bytes.putInt(wide ? 1 : 0).putInt(badPosition).putInt(merges ? 1 : 0);
    return Blob.newBuilder().setInline(ByteString.copyFrom(bytes.flip())).build();
  }

  public static StageCode decode(Blob code) {
    ByteBuffer in = code.getInline().asReadOnlyByteBuffer();
    return new StageCode(
        Holding.values()[in.getInt()],
        in.getInt(),
        in.getInt(),
        in.getInt() == 1,
        in.getInt(),
        in.getInt() == 1);
  }
}
