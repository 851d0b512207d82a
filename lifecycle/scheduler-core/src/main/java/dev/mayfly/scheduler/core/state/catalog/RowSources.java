package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.RowSource;
import dev.mayfly.proto.SealCommit;
import dev.mayfly.proto.WriteSpec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Records what a materialized view's rows were made from. */
public final class RowSources {
  private RowSources() {}

  /** Whether an entry's sources are known to be those of one of its versions. */
  public static boolean describe(CatalogRecord entry, long version) {
    return entry.getKind() != WriteSpec.Kind.MATERIALIZED_VIEW || version >= since(entry);
  }

  private static long since(CatalogRecord view) {
    return view.getSourcesSince() == 0 ? view.getVersion() : view.getSourcesSince();
  }

  /** Call once a refresh has given the view its new version. */
  static void renew(
      CatalogRecord.Builder view, List<ReadSpec> reads, Entries base, SealCommit seal) {
    Set<RowSource> sources = new LinkedHashSet<>();
    for (ReadSpec read : reads) {
      CatalogRecord entry = base.byId(read.getId());
      RowSource.Builder source = RowSource.newBuilder().setId(read.getId());
      if (entry != null && entry.getId().equals(view.getId())) {
        continue;
      }
      if (entry == null || (seal.getKeepsOrigins() && !describe(entry, read.getVersion()))) {
        // It has gone in mid-job, or its own sources have. With no name, it closes the rows.
        sources.add(source.setReadsOthers(true).build());
      } else {
        sources.add(
            source
                .setName(read.hasName() ? read.getName() : entry.getName())
                .setReadsOthers(entry.getViewReadsCount() > 0)
                .build());
        sources.addAll(entry.getRowSourcesList());
      }
    }
    CatalogRecord before = base.byId(view.getId());
    if (seal.getKeepsOrigins()) {
      view.setSourcesSince(
          before != null && sources.equals(Set.copyOf(before.getRowSourcesList()))
              ? since(before)
              : view.getVersion());
    }
    view.clearRowSources().addAllRowSources(sources);
  }
}
