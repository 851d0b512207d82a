package dev.mayfly.operators.reuse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a table's parts differ from those that a cut has stored. */
final class PartChanges {
  /** All of the table's parts, as they will be stored. */
  final List<StoredParts.Part> parts = new ArrayList<>();

  final List<TableParts.Part> toRead = new ArrayList<>();

  /** The numbers of the parts to read, by their names. No stored row has one of them. */
  final Map<String, Integer> numbers = new HashMap<>();

  private final int dropped;
  private int changed;

  PartChanges(TableParts now, List<StoredParts.Part> stored) {
    Map<String, StoredParts.Part> unmatched = new HashMap<>();
    BitSet taken = new BitSet();
    for (StoredParts.Part part : stored) {
      unmatched.put(part.name(), part);
      taken.set(part.number());
    }
    int number = -1;
    for (TableParts.Part part : now.parts()) {
      StoredParts.Part old = unmatched.remove(part.name());
      if (old != null && old.digest().equals(part.digest())) {
        parts.add(old);
        continue;
      }
      changed += old == null ? 0 : 1;
      number = taken.nextClearBit(number + 1);
      parts.add(new StoredParts.Part(part.name(), part.digest(), number, part.bytes()));
      numbers.put(part.name(), number);
      toRead.add(part);
    }
    dropped = unmatched.size();
  }

  int reused() {
    return parts.size() - toRead.size();
  }

  BitSet wanted() {
    BitSet wanted = new BitSet();
    parts.forEach(part -> wanted.set(part.number()));
    return wanted;
  }

  /**
   * Describes it.
   *
   * @param whyNone why no stored parts could be compared, if so
   */
  TableUse describe(String table, @Nullable String whyNone) {
    String note =
        "%d of %d parts reused".formatted(reused(), parts.size())
            + (whyNone != null
                ? ", since " + whyNone
                : " (%d new, %d changed, %d gone)"
                    .formatted(toRead.size() - changed, changed, dropped));
    return new TableUse(
        table,
        reused(),
        toRead.size(),
        dropped,
        toRead.stream().mapToLong(TableParts.Part::bytes).sum(),
        note);
  }
}
