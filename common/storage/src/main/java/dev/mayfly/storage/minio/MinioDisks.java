package dev.mayfly.storage.minio;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.s3.S3Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The disks that one MinIO node reaches, from its answer to {@link #request}. The few numbers are
 * picked out of the JSON, since this package has no parser. A quote in a string is escaped, so no
 * name can pass for a field.
 *
 * @param nodes whether each answers, by its {@code host:port}. Empty for a single process
 */
record MinioDisks(List<ErasureSet> sets, SortedMap<String, Boolean> nodes) {
  private static final Pattern NODE = Pattern.compile("\"https?://([^/\"]+)/");
  private static final Pattern NAME = Pattern.compile("\"([^\"]*)\".*?\"state\":\"([^\"]*)\"");
  private static final String DISK = "\\{\"endpoint\":";
  private static final String HEALING = "\"healing\":true";

  /** With fewer, MinIO refuses writes. */
  private static final int FEWEST_INODES = 1_000;

  private static final Pattern PLACE =
      Pattern.compile("(?s).*\"pool_index\":(\\d+),\"set_index\":(\\d+)");

  /**
   * The disks that share an object.
   *
   * @param data how many of them it takes to read one
   * @param healing those of the answering disks that are still being filled
   */
  record ErasureSet(int size, int data, int answering, int healing) {
    int writeQuorum() {
      return Math.max(data, size / 2 + 1);
    }

    /**
     * An object is listed if half of the answering disks have it. It may be on no more than a write
     * quorum, and the disks that are away or empty may all be among those. If that leaves it on
     * under half of the set, it can't be rebuilt, and no wait would bring it back.
     */
    boolean listsAll() {
      return answering >= data && fewestCopies() - (size - answering) >= (answering + 1) / 2;
    }

    private int fewestCopies() {
      return Math.max(writeQuorum() - healing, (size + 1) / 2);
    }
  }

  static S3Request request() {
    return StorageNodes.adminRequest("storageinfo");
  }

  /** Empty if the answer is not MinIO's. */
  static Optional<MinioDisks> parse(String json) {
    List<Integer> counts = numbers(json, "TotalSets");
    List<Integer> sizes = numbers(json, "DrivesPerSet");
    List<Integer> data = numbers(json, "StandardSCData");
    if (counts.isEmpty() || sizes.size() != counts.size() || data.size() != counts.size()) {
      return Optional.empty();
    }
    Map<String, Integer> answering = new HashMap<>();
    Map<String, Integer> healing = new HashMap<>();
    SortedMap<String, Boolean> nodes = new TreeMap<>();
    for (String disk : json.split(DISK, -1)) {
      boolean answers = disk.contains("\"state\":\"ok\"");
      Matcher node = NODE.matcher(disk);
      if (node.lookingAt()) {
        nodes.merge(node.group(1), answers, Boolean::logicalOr);
      }
      Matcher place = PLACE.matcher(disk);
      if (answers && place.lookingAt()) {
        String set = place.group(1) + "/" + place.group(2);
        answering.merge(set, 1, Integer::sum);
        healing.merge(set, disk.contains(HEALING) ? 1 : 0, Integer::sum);
      }
    }
    List<ErasureSet> sets = new ArrayList<>();
    for (int pool = 0; pool < counts.size(); pool++) {
      for (int index = 0; index < counts.get(pool); index++) {
        String set = pool + "/" + index;
        sets.add(
            new ErasureSet(
                sizes.get(pool),
                data.get(pool),
                answering.getOrDefault(set, 0),
                healing.getOrDefault(set, 0)));
      }
    }
    return Optional.of(new MinioDisks(sets, nodes));
  }

  /** Names each disk in such an answer that is away, healing or full. */
  static List<String> troubles(String json) {
    List<String> troubles = new ArrayList<>();
    for (String disk : json.split(DISK, -1)) {
      Matcher named = NAME.matcher(disk);
      if (!named.lookingAt()) {
        continue;
      }
      String name = named.group(1);
      long free = number(disk, "availspace");
      if (!named.group(2).equals("ok")) {
        troubles.add(name + " is " + named.group(2));
      } else if (StorageNodes.isFull(free, number(disk, "totalspace"))) {
        troubles.add(name + " is full, with " + (free >> 20) + " MiB free");
      } else if (number(disk, "used_inodes") > 0 && number(disk, "free_inodes") < FEWEST_INODES) {
        troubles.add(name + " is out of inodes");
      } else if (disk.contains(HEALING)) {
        troubles.add(name + " is still healing");
      }
    }
    return troubles;
  }

  /** MinIO leaves out a zero. */
  private static long number(String json, String field) {
    Matcher number = Pattern.compile("\"" + field + "\":(\\d{1,18})").matcher(json);
    return number.find() ? Long.parseLong(number.group(1)) : 0;
  }

  private static List<Integer> numbers(String json, String field) {
    Matcher array = Pattern.compile("\"" + field + "\":\\[([\\d,]+)]").matcher(json);
    return array.find()
        ? Arrays.stream(array.group(1).split(",", -1)).map(Integer::valueOf).toList()
        : List.of();
  }

  /** The node that would keep track of a walk of this prefix, if it is away. */
  Optional<String> missingKeeper(String bucket, String prefix) {
    if (nodes.isEmpty()) {
      return Optional.empty();
    }
    long hash = XxHash64.of((prefix.isEmpty() ? bucket : bucket + "/" + prefix).getBytes(UTF_8));
    var keeper =
        List.copyOf(nodes.entrySet()).get((int) Long.remainderUnsigned(hash, nodes.size()));
    return keeper.getValue() ? Optional.empty() : Optional.of(keeper.getKey());
  }

  /** False for a single process. */
  boolean allNodesAnswer() {
    return !nodes.isEmpty() && !nodes.containsValue(false);
  }

  private int answering() {
    return sets.stream().mapToInt(ErasureSet::answering).sum();
  }

  /**
   * Whether so many disks, whichever they are, hold a copy of every object between them. A node
   * that has just come back is counted some seconds before its peers use its disks.
   */
  boolean areShownBy(int disks) {
    int silent = sets.stream().mapToInt(ErasureSet::size).sum() - disks;
    return disks >= answering() || sets.stream().allMatch(set -> silent < set.fewestCopies());
  }

  boolean allAnswer() {
    return sets.stream().allMatch(set -> set.answering == set.size);
  }

  /**
   * Whether a listing is whole if each set has a write quorum and so many more disks that answer.
   */
  boolean listAllWith(int spare) {
    return sets.stream()
        .allMatch(
            set ->
                new ErasureSet(set.size, set.data, set.writeQuorum() + spare, set.healing)
                    .listsAll());
  }

  /** Says why a listing by this node does not count, if it does not. */
  Optional<String> doubt() {
    return sets.stream()
        .filter(set -> !set.listsAll())
        .findFirst()
        .map(
            set ->
                "the node reaches %d of an erasure set's %d disks%s, too few to be sure of a listing"
                    .formatted(
                        set.answering,
                        set.size,
                        set.healing == 0 ? "" : ", with " + set.healing + " still healing"));
  }
}
