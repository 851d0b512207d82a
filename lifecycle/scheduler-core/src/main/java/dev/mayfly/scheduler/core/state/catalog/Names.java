package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.NameSpec;
import dev.mayfly.scheduler.api.catalog.EntryName;

/** Converts between the log's names and the API's, which know how names are spelled and nest. */
public final class Names {
  private Names() {}

  public static EntryName of(NameSpec name) {
    return new EntryName(
        name.getSchema(), name.getName(), name.getCatalog().isEmpty() ? null : name.getCatalog());
  }

  public static NameSpec logged(EntryName name) {
    NameSpec.Builder spec = NameSpec.newBuilder().setSchema(name.schema()).setName(name.name());
    return (name.catalog() == null ? spec : spec.setCatalog(name.catalog())).build();
  }
}
