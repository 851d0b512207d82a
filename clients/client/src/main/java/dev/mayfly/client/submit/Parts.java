package dev.mayfly.client.submit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.Parallel;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.SubmitRequest.Part;
import dev.mayfly.scheduler.api.SubmitRequest.Stored;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides how each of a job's byte strings travels: inside the plan, in a pack with others, or as
 * an object of its own. Equal ones are stored once. It holds only references to the caller's
 * arrays, and hashes each array once however many tasks share it.
 */
final class Parts {
  /** Up to here, bytes take less room in the log than a reference to them would. */
  static final int ALWAYS_INLINE = 128;

  /** Every member holds inline bytes in its heap, its log and its snapshots. */
  static final int INLINE_TOTAL = 1 << 20;

  /** From here, a request of its own is cheap beside the bytes, and spreads the readers. */
  static final int OWN_OBJECT = 1 << 20;

  static final int PACK_BYTES = 4 << 20;

  private final IdentityHashMap<byte[], String> hashes = new IdentityHashMap<>();
  private final Map<String, Stored> stored = new HashMap<>();
  private final Map<String, List<byte[]>> objects = new LinkedHashMap<>();

  /**
   * Places the parts.
   *
   * @param uses each part, as often as the plan uses it; earlier ones are first to be inlined
   */
  Parts(List<byte[]> uses) throws IOException {
    IdentityHashMap<byte[], Long> inlineCost = new IdentityHashMap<>();
    List<byte[]> arrays = new ArrayList<>();
    for (byte[] use : uses) {
      if (use.length > ALWAYS_INLINE
          && inlineCost.merge(use, (long) use.length, Long::sum) == use.length) {
        arrays.add(use);
      }
    }
    List<byte[]> outside = new ArrayList<>();
    long room = INLINE_TOTAL;
    for (byte[] array : arrays) {
      long cost = Objects.requireNonNull(inlineCost.get(array));
      if (array.length <= Limits.INLINE_BLOB && cost <= room) {
        room -= cost;
      } else {
        outside.add(array);
      }
    }
    int cores = Runtime.getRuntime().availableProcessors();
    List<String> digests = Parallel.map(outside, cores, Parts::sha256);
    Map<String, byte[]> distinct = new LinkedHashMap<>();
    for (int i = 0; i < outside.size(); i++) {
      hashes.put(outside.get(i), digests.get(i));
      distinct.putIfAbsent(digests.get(i), outside.get(i));
    }
    pack(distinct);
  }

  static String sha256(byte[] bytes) {
    return HexFormat.of().formatHex(Hashes.sha256().digest(bytes));
  }

  /** How the plan refers to one of the arrays that were placed. */
  Part partFor(byte[] array) {
    String hash = hashes.get(array);
    return hash == null ? new Part(array, null) : new Part(null, stored.get(hash));
  }

  /** Adds one of the arrays that were placed to a digest, without reading a large one again. */
  void digest(byte[] array, MessageDigest digest) {
    String hash = hashes.get(array);
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(array.length).array());
    digest.update(hash == null ? array : hash.getBytes(UTF_8));
  }

  /** Stores the objects in a job's folder. A pack exists in memory only while it is sent. */
  void upload(ObjectStore store, String job) throws IOException {
    Parallel.map(
        List.copyOf(objects.entrySet()),
        Parallel.TRANSFERS,
        object -> {
          store.put(Layout.jobFolder(job) + object.getKey(), join(object.getValue()));
          return object;
        });
  }

  private void pack(Map<String, byte[]> distinct) {
    List<byte[]> pack = new ArrayList<>();
    int packed = 0;
    for (Map.Entry<String, byte[]> part : distinct.entrySet()) {
      byte[] array = part.getValue();
      if (array.length >= OWN_OBJECT) {
        addObject(part.getKey(), List.of(array));
        continue;
      }
      pack.add(array);
      packed += array.length;
      if (packed >= PACK_BYTES) {
        addObject(sha256(join(pack)), pack);
        pack = new ArrayList<>();
        packed = 0;
      }
    }
    if (!pack.isEmpty()) {
      addObject(sha256(join(pack)), pack);
    }
  }

  private void addObject(String sha256, List<byte[]> arrays) {
    String name = Layout.uploadName(sha256);
    objects.put(name, arrays);
    long offset = 0;
    for (byte[] array : arrays) {
      String hash = Objects.requireNonNull(hashes.get(array));
      stored.put(hash, new Stored(name, offset, array.length, hash, Hashes.crc32c(array)));
      offset += array.length;
    }
  }

  private static byte[] join(List<byte[]> arrays) {
    if (arrays.size() == 1) {
      return arrays.getFirst();
    }
    ByteBuffer joined = ByteBuffer.allocate(arrays.stream().mapToInt(array -> array.length).sum());
    arrays.forEach(joined::put);
    return joined.array();
  }
}
