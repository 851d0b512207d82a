package dev.mayfly.scheduler.core.rights;

import dev.mayfly.proto.RowSource;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.core.state.catalog.Names;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges what lies behind views in one state of the catalog. That does not depend on who reads
 * them, so each view is judged once for all users and jobs. Nothing recurses, since users choose
 * how deep their views go.
 */
final class ViewRights {
  /** A job is followed this far through views that have taken the names of those that it read. */
  private static final int MOST_UNPLANNED_REFERENCES = 1 << 15;

  /**
   * Why a view can't be read.
   *
   * @param stale the materialized view whose rows are closed, or null if an owner lacks a right
   */
  record Closure(@Nullable CatalogEntry stale) {}

  /**
   * @param passedOn whether the view's rows go on to someone other than its owner
   */
  private record Opening(String view, boolean passedOn) {}

  private record Source(String id, EntryName name) {}

  private final Rights.Catalog catalog;
  private final Map<String, Principal> owners = new HashMap<>();
  private final Map<String, List<CatalogEntry>> contents = new HashMap<>();
  private final Map<String, Boolean> sourcesStand = new HashMap<>();
  private final Set<Opening> judged = new HashSet<>();
  private final Map<Opening, Closure> closed = new HashMap<>();

  ViewRights(Rights.Catalog catalog) {
    this.catalog = catalog;
  }

  Principal principal(String name) {
    return owners.computeIfAbsent(name, _ -> new Principal(catalog, name, false));
  }

  /** What closes an entry's stored rows, if anything does. */
  Optional<Closure> closureOfRows(CatalogEntry entry) {
    return entry.kind() != EntryKind.MATERIALIZED_VIEW
            || sourcesStand.computeIfAbsent(entry.id(), _ -> leadsToItsSources(entry))
        ? Optional.empty()
        : Optional.of(new Closure(entry));
  }

  /** What closes an entry's query to a reader, if anything does. */
  Optional<Closure> closureOfQuery(CatalogEntry entry, Principal reader) {
    var first = new Opening(entry.id(), !reader.actsAs(entry.owner()));
    if (judged.add(first)) {
      judgeFrom(first, entry);
    }
    return Optional.ofNullable(closed.get(first));
  }

  /** Views may form a cycle, so closures are passed outwards only once all have been looked at. */
  private void judgeFrom(Opening first, CatalogEntry outermost) {
    Map<Opening, List<Opening>> readBy = new HashMap<>();
    Deque<Opening> pending = new ArrayDeque<>(List.of(first));
    Deque<Opening> closing = new ArrayDeque<>();
    while (!pending.isEmpty()) {
      Opening outer = pending.pop();
      CatalogEntry view =
          outer.equals(first) ? outermost : Objects.requireNonNull(catalog.byId(outer.view()));
      Principal owner = principal(view.owner());
      for (CatalogEntry entry : contentsOf(view)) {
        var inner = new Opening(entry.id(), outer.passedOn() || !owner.actsAs(entry.owner()));
        Closure closure =
            owner.has(Privilege.SELECT, entry, outer.passedOn())
                ? closureOfRows(entry).orElse(closed.get(inner))
                : new Closure(null);
        if (closure != null && closed.putIfAbsent(outer, closure) == null) {
          closing.push(outer);
        } else if (!entry.viewReads().isEmpty()) {
          readBy.computeIfAbsent(inner, _ -> new ArrayList<>()).add(outer);
          if (judged.add(inner)) {
            pending.push(inner);
          }
        }
      }
    }
    while (!closing.isEmpty()) {
      Opening inner = closing.pop();
      for (Opening outer : readBy.getOrDefault(inner, List.of())) {
        if (closed.putIfAbsent(outer, closed.get(inner)) == null) {
          closing.push(outer);
        }
      }
    }
  }

  /** Returns those of the wanted ids to which none of these entries leads. */
  Set<String> unreached(List<CatalogEntry> from, Set<String> wanted) {
    Set<String> left = new HashSet<>(wanted);
    Set<String> seen = new HashSet<>();
    Deque<CatalogEntry> pending = new ArrayDeque<>();
    int allowance = MOST_UNPLANNED_REFERENCES;
    for (List<CatalogEntry> next = from; allowance >= 0; ) {
      for (CatalogEntry entry : next) {
        if (seen.add(entry.id())) {
          if (left.remove(entry.id())) {
            pending.addFirst(entry);
          } else {
            pending.addLast(entry);
          }
        }
      }
      if (left.isEmpty() || pending.isEmpty()) {
        break;
      }
      CatalogEntry view = pending.removeFirst();
      next = contentsOf(view);
      allowance -= wanted.contains(view.id()) ? 0 : next.size();
    }
    return left;
  }

  private List<CatalogEntry> contentsOf(CatalogEntry view) {
    return contents.computeIfAbsent(view.id(), _ -> named(view.viewReads()));
  }

  List<CatalogEntry> named(List<EntryName> names) {
    return names.stream().map(catalog::byName).filter(Objects::nonNull).toList();
  }

  /**
   * Whether a materialized view's query still leads to the very entries that its last refresh read,
   * by the same names. Only then do the rights on that query say who may see the stored rows. A
   * dropped table's grants go with it, and a table that takes its name can't answer for its rows.
   */
  private boolean leadsToItsSources(CatalogEntry view) {
    Set<Source> unmet = new HashSet<>();
    catalog
        .rowSourcesOf(view.id())
        .forEach(each -> unmet.add(new Source(each.getId(), nameOf(each))));
    Set<EntryName> seen = new HashSet<>(view.viewReads());
    Deque<EntryName> pending = new ArrayDeque<>(seen);
    while (!pending.isEmpty()) {
      CatalogEntry entry = catalog.byName(pending.pop());
      if (entry == null || !unmet.remove(new Source(entry.id(), entry.name()))) {
        return false;
      }
      entry.viewReads().stream().filter(seen::add).forEach(pending::push);
    }
    return unmet.isEmpty();
  }

  private static EntryName nameOf(RowSource source) {
    return Names.of(source.getName());
  }
}
