package dev.mayfly.operators.state;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.StoredObject;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;

/** Reads what a {@link StateWriter} wrote. */
public final class StateReader extends DataInputStream {
  private final Iterator<StoredObject> kept;

  public StateReader(InputStream state, List<StoredObject> kept) throws IOException {
    super(state);
    this.kept = kept.iterator();
    int version = readByte();
    if (version != StateWriter.VERSION) {
      throw new BadInputException(
          "The checkpoint has format " + version + "; this worker reads " + StateWriter.VERSION);
    }
  }

  public StoredObject nextKept() {
    return kept.next();
  }

  public byte[] readArray() throws IOException {
    byte[] bytes = new byte[readInt()];
    readFully(bytes);
    return bytes;
  }

  public Batch readRows(List<Type> types) throws IOException {
    Batch batch = new Batch(types);
    if (readBoolean()) {
      new Blocks().decode(readArray(), batch);
    }
    return batch;
  }
}
