package dev.mayfly.worker.training;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.Slice;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.HexFormat;

/** Makes the grants of one job, with rising tokens, and stores what they refer to. */
public final class Grants {
  private final ObjectStore store;
  private final String job;
  private long token;

  public Grants(ObjectStore store, String job) {
    this.store = store;
    this.job = job;
  }

  /** A grant of {@code [start, end)} from its beginning, with inline code. */
  public Grant.Builder of(ResumableTask code, long start, long end) throws IOException {
    Blob.Builder inline =
        Blob.newBuilder().setInline(ByteString.copyFrom(Closures.serialize(code, "The task")));
    return again(Grant.newBuilder().setCode(inline).setStart(start).setEnd(end));
  }

  /** The same task under a new lease. */
  public Grant.Builder again(Grant.Builder grant) {
    LeaseRef.Builder lease = grant.getLease().toBuilder().setJob(job).setToken(++token);
    return grant.clone().setLease(lease);
  }

  /** Stores bytes in the job's folder. */
  public Blob stored(byte[] bytes) throws IOException {
    Slice.Builder slice = Hashes.sliceOf(bytes);
    slice.setName(Layout.uploadName(HexFormat.of().formatHex(slice.getSha256().toByteArray())));
    store.put(Layout.jobFolder(job) + slice.getName(), bytes);
    return Blob.newBuilder().setStored(slice).build();
  }
}
