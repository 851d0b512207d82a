package dev.mayfly.client;

import dev.mayfly.scheduler.api.PutRequest;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.api.Vouched;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** What those who read and change a bucket ask of its cluster's leader. */
public interface LeaderChecks {
  /** For a bucket with no cluster, which has one user and never goes back in time. */
  LeaderChecks NONE = new Absent();

  /**
   * Returns the leader's stamp if the bucket is current, and is refused as {@code STALE} if not.
   * What was done in the bucket between two equal stamps counts.
   */
  Vouched stamp() throws IOException;

  /** The same, once a bucket without what was written before this call would be noticed. */
  Vouched markBucket() throws IOException;

  /** The outputs that the log knows to be published, and whose manifests' keys start so. */
  List<String> outputsUnder(String prefix) throws IOException;

  /** Is refused if storage has lost the newest version that the log knows of an output. */
  void requireNewestOf(String output) throws IOException;

  /** Gives a put its place in the order, before it sends its files. */
  PutStatus beginPut(PutRequest request) throws IOException;

  /** Says that a put is still sending its files, so that it keeps its room in the log. */
  void keepPut(String token) throws IOException;

  /** Waits for a put's turn, or renews it. It is refused once the put has been overtaken. */
  PutStatus holdPut(String token) throws IOException;

  /**
   * Ends a put, none of whose uploads can complete any more.
   *
   * @param finished whether it has also aborted the uploads of the puts that it overtook
   */
  void endPut(String token, boolean finished) throws IOException;

  /** Grants everything. */
  final class Absent implements LeaderChecks {
    private Absent() {}

    @Override
    public Vouched stamp() {
      return new Vouched(true, "", null);
    }

    @Override
    public Vouched markBucket() {
      return stamp();
    }

    @Override
    public List<String> outputsUnder(String prefix) {
      return List.of();
    }

    @Override
    public void requireNewestOf(String output) {}

    @Override
    public PutStatus beginPut(PutRequest request) {
      return holdPut(UUID.randomUUID().toString().replace("-", ""));
    }

    @Override
    public PutStatus holdPut(String token) {
      return new PutStatus(token, List.of(), false, List.of());
    }

    @Override
    public void keepPut(String token) {}

    @Override
    public void endPut(String token, boolean finished) {}
  }
}
