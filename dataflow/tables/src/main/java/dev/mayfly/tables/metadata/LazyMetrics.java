package dev.mayfly.tables.metadata;

import java.lang.ref.WeakReference;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * A file's metrics, which are decoded whenever they are wanted. The library holds every new file
 * until its commit ends, and the maps of 100 columns take ten times the bytes of their note.
 */
final class LazyMetrics {
  private final Supplier<Metrics> decoder;
  private volatile WeakReference<Metrics> last = new WeakReference<>(null);

  private LazyMetrics(Supplier<Metrics> decoder) {
    this.decoder = decoder;
  }

  static Metrics of(long rows, Supplier<Metrics> decoder) {
    LazyMetrics lazy = new LazyMetrics(decoder);
    return new Metrics(
        rows,
        lazy.view(Metrics::columnSizes),
        lazy.view(Metrics::valueCounts),
        lazy.view(Metrics::nullValueCounts),
        lazy.view(Metrics::nanValueCounts),
        lazy.view(Metrics::lowerBounds),
        lazy.view(Metrics::upperBounds));
  }

  private Metrics decoded() {
    Metrics metrics = last.get();
    if (metrics == null) {
      metrics = decoder.get();
      last = new WeakReference<>(metrics);
    }
    return metrics;
  }

  private <V> Map<Integer, V> view(Function<Metrics, Map<Integer, V>> part) {
    return new AbstractMap<>() {
      // The library keeps this set, so it must not hold what was decoded either.
      @Override
      public Set<Entry<Integer, V>> entrySet() {
        return new AbstractSet<>() {
          @Override
          public Iterator<Entry<Integer, V>> iterator() {
            return part.apply(decoded()).entrySet().iterator();
          }

          @Override
          public int size() {
            return part.apply(decoded()).size();
          }
        };
      }

      @Override
      public @Nullable V get(Object column) {
        return part.apply(decoded()).get(column);
      }

      @Override
      public boolean containsKey(Object column) {
        return part.apply(decoded()).containsKey(column);
      }
    };
  }
}
