package dev.mayfly.operators.reuse;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.listing.FileDigest;
import dev.mayfly.operators.planner.PlanInputs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which {@link Layer}s of a view stay, and the new ones for all other files of its table. A layer
 * stays if each of its files is still there, and its parts' filters are as they were.
 */
final class LayerChanges {
  /** Parts share a layer until it has this much, so that the view's files are not tiny. */
  private static final long LEAST_BYTES = 16 << 20;

  /** So many small layers of like size are computed again as one. */
  private static final int SMALL_AT_ONCE = 8;

  /** Those that stay, and then the new ones. */
  final List<Layer> layers = new ArrayList<>();

  /** Each has only the files that no layer which stays has. */
  final List<TableParts.Part> toRead = new ArrayList<>();

  /** The numbers of their layers, by their names. */
  final Map<String, Integer> numbers = new HashMap<>();

  final int kept;
  private final TableParts now;
  private final List<Layer> stored;
  private final PlanInputs inputs;

  /** Makes at most so many new layers. */
  LayerChanges(TableParts now, List<Layer> stored, int mostNew, PlanInputs inputs) {
    this.now = now;
    this.stored = stored;
    this.inputs = inputs;
    Map<String, Contents> parts = new LinkedHashMap<>();
    now.parts().forEach(part -> parts.put(part.name(), new Contents(part)));
    List<Layer> intact =
        withoutCrowds(
            stored.stream()
                .filter(
                    layer ->
                        layer.pieces().stream()
                            .allMatch(
                                piece ->
                                    parts.containsKey(piece.part())
                                        && parts.get(piece.part()).has(piece)))
                .toList());
    Optional<List<TableParts.Part>> rest = beside(intact, parts.values());
    layers.addAll(rest.isPresent() ? intact : List.of());
    kept = layers.size();
    toRead.addAll(rest.orElse(now.parts()));
    addLayers(mostNew);
  }

  /** A part, with its files' fingerprints in order. */
  private record Contents(TableParts.Part part, int[] sorted) {
    Contents(TableParts.Part part) {
      this(
          part,
          part.files().stream().flatMapToInt(LayerChanges::fingerprintsOf).sorted().toArray());
    }

    boolean has(Layer.Piece piece) {
      return piece.conditions().equals(part.conditions())
          && IntStream.of(piece.fingerprints())
              .allMatch(each -> Arrays.binarySearch(sorted, each) >= 0);
    }
  }

  private static IntStream fingerprintsOf(InputFile entry) {
    InputFile.Run run = entry.run();
    return run == null
        ? IntStream.of((int) TableParts.digestOf(entry).low())
        : IntStream.of(run.fingerprints());
  }

  private static List<Layer> withoutCrowds(List<Layer> intact) {
    Function<Layer, Integer> tier = layer -> Long.numberOfLeadingZeros(layer.bytes()) / 3;
    Map<Integer, Long> counts =
        intact.stream()
            .filter(layer -> layer.bytes() < LEAST_BYTES)
            .collect(Collectors.groupingBy(tier, Collectors.counting()));
    return intact.stream()
        .filter(
            layer ->
                layer.bytes() >= LEAST_BYTES
                    || counts.getOrDefault(tier.apply(layer), 0L) < SMALL_AT_ONCE)
        .toList();
  }

  /**
   * The files that some layers lack. Their fingerprints only choose those, and it gives nothing
   * unless the digests show that the choice is right.
   */
  private Optional<List<TableParts.Part>> beside(List<Layer> intact, Collection<Contents> parts) {
    Map<String, List<Layer.Piece>> pieces =
        intact.stream()
            .flatMap(layer -> layer.pieces().stream())
            .collect(Collectors.groupingBy(Layer.Piece::part));
    List<TableParts.Part> rest = new ArrayList<>();
    for (Contents contents : parts) {
      TableParts.Part part = contents.part();
      List<Layer.Piece> own = pieces.getOrDefault(part.name(), List.of());
      List<InputFile> others = own.isEmpty() ? part.files() : filesBeside(own, contents);
      FileDigest sum =
          own.stream()
              .map(piece -> new FileDigest(piece.high(), piece.low()))
              .reduce(digestOf(others), FileDigest::plus);
      if (!sum.equals(digestOf(part.files()))) {
        return Optional.empty();
      } else if (!others.isEmpty()) {
        rest.add(new TableParts.Part(part.name(), others, part.digest(), part.conditions()));
      }
    }
    return Optional.of(rest);
  }

  private List<InputFile> filesBeside(List<Layer.Piece> pieces, Contents contents) {
    int[] held =
        pieces.stream()
            .flatMapToInt(piece -> IntStream.of(piece.fingerprints()))
            .sorted()
            .toArray();
    IntPredicate isNew = fingerprint -> Arrays.binarySearch(held, fingerprint) < 0;
    List<InputFile> entries =
        contents.part().files().stream()
            .filter(entry -> fingerprintsOf(entry).anyMatch(isNew))
            .toList();
    return inputs.spelledOut(entries, run -> !fingerprintsOf(run).allMatch(isNew)).stream()
        .filter(entry -> fingerprintsOf(entry).allMatch(isNew))
        .toList();
  }

  private static FileDigest digestOf(List<InputFile> files) {
    return files.stream().map(TableParts::digestOf).reduce(new FileDigest(0, 0), FileDigest::plus);
  }

  private void addLayers(int most) {
    long least = Math.max(LEAST_BYTES, bytesToRead() / most + 1);
    int number = layers.stream().mapToInt(Layer::number).max().orElse(-1) + 1;
    List<Layer.Piece> pieces = new ArrayList<>();
    long bytes = 0;
    for (int at = 0; at < toRead.size(); at++) {
      TableParts.Part part = toRead.get(at);
      FileDigest digest = digestOf(part.files());
      pieces.add(
          new Layer.Piece(
              part.name(),
              part.conditions(),
              digest.high(),
              digest.low(),
              part.files().stream().flatMapToInt(LayerChanges::fingerprintsOf).toArray()));
      numbers.put(part.name(), number);
      bytes += part.bytes();
      if (bytes >= least || at == toRead.size() - 1) {
        layers.add(new Layer(number++, bytes, List.copyOf(pieces), List.of()));
        pieces.clear();
        bytes = 0;
      }
    }
  }

  private long bytesToRead() {
    return toRead.stream().mapToLong(TableParts.Part::bytes).sum();
  }

  /**
   * Describes it.
   *
   * @param whyNone why no stored layers could be compared, if so
   */
  TableUse describe(String table, @Nullable String whyNone) {
    long files = now.parts().stream().mapToLong(part -> InputFile.count(part.files())).sum();
    long read = toRead.stream().mapToLong(part -> InputFile.count(part.files())).sum();
    Set<String> gone =
        stored.stream()
            .flatMap(layer -> layer.pieces().stream())
            .map(Layer.Piece::part)
            .collect(Collectors.toCollection(HashSet::new));
    now.parts().forEach(part -> gone.remove(part.name()));
    return new TableUse(
        table,
        now.parts().size() - toRead.size(),
        toRead.size(),
        gone.size(),
        bytesToRead(),
        "the view keeps the rows of %d of %d files".formatted(files - read, files)
            + (whyNone == null ? "" : ", since " + whyNone));
  }
}
