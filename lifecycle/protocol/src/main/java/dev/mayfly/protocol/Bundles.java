package dev.mayfly.protocol;

import dev.mayfly.proto.Bundle;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A bundle is one entry in the log for all the segments of a checkpoint. It names an object that
 * lists them with their notes. The scheduler grants, merges and rolls back a bundle as it does a
 * segment, and knows the segments' names only so that it neither sweeps them nor misses their loss.
 */
public final class Bundles {
  private static final String SEPARATOR = "/";

  private Bundles() {}

  /** The object that lists these segments. */
  public static byte[] list(List<ObjectRef> segments) {
    SegmentList.Builder list = SegmentList.newBuilder();
    segments.forEach(segment -> list.addSegments(ListedSegment.newBuilder().setObject(segment)));
    return list.build().toByteArray();
  }

  /** The bundle of segments whose {@link #list} is stored beside them. */
  public static ObjectRef of(ObjectRef list, List<ObjectRef> segments) {
    int folder = folderOf(list).length();
    String names =
        segments.stream()
            .map(segment -> segment.getKey().substring(folder))
            .collect(Collectors.joining(SEPARATOR));
    return list.toBuilder()
        .setSize(segments.stream().mapToLong(ObjectRef::getSize).sum())
        .setRows(segments.stream().mapToLong(ObjectRef::getRows).sum())
        .setBundle(Bundle.newBuilder().setLength((int) list.getSize()).setNames(names))
        .build();
  }

  /** The object at its own key: a segment itself, or a bundle's list. */
  public static ObjectRef stored(ObjectRef entry) {
    return entry.hasBundle()
        ? entry.toBuilder().setSize(entry.getBundle().getLength()).clearBundle().build()
        : entry;
  }

  /** Its own key, and those of a bundle's segments if their folder is wanted. */
  public static Stream<String> keys(ObjectRef entry, Predicate<String> wantedFolder) {
    String folder = entry.hasBundle() ? folderOf(entry) : null;
    if (folder == null || !wantedFolder.test(folder)) {
      return Stream.of(entry.getKey());
    }
    return Stream.concat(
        Stream.of(entry.getKey()),
        Stream.of(entry.getBundle().getNames().split(SEPARATOR, -1)).map(folder::concat));
  }

  private static String folderOf(ObjectRef entry) {
    return entry.getKey().substring(0, entry.getKey().lastIndexOf('/') + 1);
  }
}
