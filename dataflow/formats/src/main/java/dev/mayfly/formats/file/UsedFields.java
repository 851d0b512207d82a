package dev.mayfly.formats.file;

import dev.mayfly.api.data.Type;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.json.JsonPath;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Names the fields of rows that a scan uses, at any depth, such as {@code place.country}. */
public final class UsedFields {
  private static final List<JsonPath> WHOLE = List.of(new JsonPath(List.of()));

  private UsedFields() {}

  public static Set<String> of(TableFormat format) {
    Set<String> used = new LinkedHashSet<>();
    for (int column : format.needed()) {
      String name = format.declared().name(column);
      for (JsonPath path : format.jsonPaths().getOrDefault(name, WHOLE)) {
        add(name, format.declared().type(column), path, used);
      }
    }
    return used;
  }

  private static void add(String name, Type type, JsonPath path, Set<String> used) {
    boolean whole = path.steps().isEmpty();
    boolean isRow = type.kind() == Type.Kind.ROW;
    for (int at = 0; at < type.fields().size(); at++) {
      if (whole || !isRow || type.storedName(at).equalsIgnoreCase(path.steps().getFirst().key())) {
        String member = name + "." + type.storedName(at);
        if (isRow) {
          used.add(member);
        }
        add(member, type.field(at), whole ? path : path.rest(), used);
      }
    }
  }
}
