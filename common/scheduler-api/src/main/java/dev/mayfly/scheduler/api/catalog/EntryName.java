package dev.mayfly.scheduler.api.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The name of an entry. Names are compared exactly, so a client folds their case.
 *
 * @param catalog the attached catalog that holds it, or null for the cluster's own
 */
public record EntryName(String schema, String name, @Nullable String catalog) {
  /** The most characters in any part. */
  public static final int MOST_CHARACTERS = 255;

  public EntryName(String schema, String name) {
    this(schema, name, null);
  }

  public static EntryName ofSchema(String schema) {
    return new EntryName(schema, "");
  }

  public static EntryName ofRole(String role) {
    return new EntryName("", role);
  }

  public static EntryName ofCatalog(String catalog) {
    return attached(catalog, "", "");
  }

  /** A table of an attached catalog or, with an empty name, one of its schemas. */
  public static EntryName attached(String catalog, String schema, String name) {
    return new EntryName(schema, name, catalog);
  }

  public boolean namesARole() {
    return catalog == null && schema.isEmpty();
  }

  /** The schema and the attached catalog that it lies in, where it has them, in that order. */
  public List<EntryName> containers() {
    List<EntryName> around = new ArrayList<>();
    if (!schema.isEmpty() && !name.isEmpty()) {
      around.add(new EntryName(schema, "", catalog));
    }
    if (!schema.isEmpty() && catalog != null) {
      around.add(ofCatalog(catalog));
    }
    return around;
  }

  /** The entries that may hold the rights on an attached name, narrowest first. */
  public List<EntryName> governors() {
    return catalog == null
        ? List.of(this)
        : Stream.concat(Stream.of(this), containers().stream()).toList();
  }

  @Override
  public String toString() {
    return Stream.of(catalog, schema, name)
        .filter(part -> part != null && !part.isEmpty())
        .collect(Collectors.joining("."));
  }
}
