package dev.mayfly.operators.state;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.StoredObject;
import java.io.DataOutputStream;
import java.io.IOException;

/** Writes a checkpoint, which {@link StateReader} reads back in the same order. */
public final class StateWriter extends DataOutputStream {
  static final int VERSION = 1;

  private final Snapshot snapshot;

  public StateWriter(Snapshot snapshot) throws IOException {
    super(snapshot.state());
    this.snapshot = snapshot;
    writeByte(VERSION);
  }

  /** As {@link Snapshot#isLast}. */
  public boolean isLast() {
    return snapshot.isLast();
  }

  public void keep(StoredObject object) {
    snapshot.keep(object);
  }

  public void writeArray(byte[] bytes) throws IOException {
    writeInt(bytes.length);
    write(bytes);
  }

  /** Writes the batch's rows from {@code from} on. */
  public void writeRows(Batch batch, int from) throws IOException {
    writeBoolean(from < batch.size());
    if (from < batch.size()) {
      Batch rest = batch.emptyCopy();
      rest.appendRange(batch, from, batch.size());
      writeArray(new Blocks().encode(rest, 0));
    }
  }
}
