package dev.mayfly.tables.load;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.listing.SideBySide;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps the number of a record's parts in step with its files, however small the loads are. Parts
 * of like size are merged once there are enough, so an entry is written about five times in all.
 */
final class PartMerger {
  private static final int AT_ONCE = 8;

  /** A part of this size is never merged again. */
  private static final int LARGE = Load.FILES_IN_A_PART / 2;

  private record Tier(String bucket, int size) {}

  private PartMerger() {}

  /** Merges at most one tier, since the table's writers wait meanwhile. */
  static List<Part> tidied(List<Part> parts, TaskContext context) throws IOException {
    Map<Tier, List<Part>> tiers = new HashMap<>();
    for (Part part : parts) {
      if (part.files() < LARGE) {
        int size = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(part.files())) / 3;
        List<Part> like =
            tiers.computeIfAbsent(new Tier(part.bucket(), size), _ -> new ArrayList<>());
        like.add(part);
        if (like.size() == AT_ONCE
            || like.stream().mapToInt(Part::files).sum() >= Load.FILES_IN_A_PART) {
          return Stream.concat(
                  parts.stream().filter(each -> !like.contains(each)),
                  Stream.of(merged(like, context)))
              .toList();
        }
      }
    }
    return parts;
  }

  private static Part merged(List<Part> parts, TaskContext context) throws IOException {
    List<LoadedFile> files =
        SideBySide.map(parts, new PartReader(context::read)::entries).stream()
            .flatMap(List::stream)
            .sorted(LoadedFile.BY_NAME)
            .toList();
    return PartWriter.write(files, context).part();
  }
}
