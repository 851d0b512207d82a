package dev.mayfly.storage.s3;

import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectStore.Gate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Deletes objects. Each method returns false if a try failed, and so may yet take effect. */
public final class S3Delete {
  private static final int MAX_BATCH = 1_000;

  private final S3Transport transport;
  private final Gate gate;
  private final Function<List<String>, TryCheck> checks;

  /** {@code checks} is given the keys of each request. */
  public S3Delete(S3Transport transport, Gate gate, Function<List<String>, TryCheck> checks) {
    this.transport = transport;
    this.gate = gate;
    this.checks = checks;
  }

  public boolean one(String key) throws IOException {
    S3Request request = new S3Request("DELETE", Keys.check(key));
    var _ = send(request, List.of(key));
    return isSettled(request);
  }

  public boolean inBatches(List<String> keys) throws IOException {
    boolean clean = true;
    List<String> batch = new ArrayList<>();
    for (String key : keys) {
      if (Xml.canHold(Keys.check(key))) {
        batch.add(key);
      } else {
        clean &= one(key);
      }
    }
    for (int start = 0; start < batch.size(); start += MAX_BATCH) {
      clean &= batch(batch.subList(start, Math.min(batch.size(), start + MAX_BATCH)));
    }
    return clean;
  }

  private boolean batch(List<String> keys) throws IOException {
    StringBuilder objects = new StringBuilder(Xml.element("Quiet", true));
    for (String key : keys) {
      objects.append("<Object>").append(Xml.element("Key", key)).append("</Object>");
    }
    S3Request request = new S3Request("POST", "").parameter("delete", "").xml("Delete", objects);
    String result = send(request.allowingMillis(10L * keys.size()), keys);
    boolean clean = isSettled(request);
    // A batch answers 200 even if some of its keys failed. Those get requests, and retries, of
    // their own.
    for (String error : Xml.all(result, "Error")) {
      clean &= one(Xml.required(error, "Key"));
      clean &= transport.kind.isTrusted() && Xml.text(error, "Code").equals("SlowDown");
    }
    return clean;
  }

  private String send(S3Request request, List<String> keys) throws IOException {
    return transport.call(request.guardedBy(gate).checkedBy(checks.apply(keys))).text();
  }

  /** A store that is not trusted may refuse a request while its other nodes still work on it. */
  private boolean isSettled(S3Request request) {
    return request.sends.get() - (transport.kind.isTrusted() ? request.turnedAway : 0) == 1;
  }
}
