package dev.mayfly.formats.file;

import dev.mayfly.api.data.Type;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.json.JsonPath;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Names the fields of rows that a scan uses, at any depth, such as {@code place.country}. */
public final class UsedFields {
  private static final JsonPath WHOLE = new JsonPath(List.of());

  private UsedFields() {}

  public static Set<String> of(TableFormat format) {
    Set<String> used = new LinkedHashSet<>();
    for (int column : format.needed()) {
      String name = format.declared().name(column);
      Type type = format.declared().type(column);
      List<JsonPath> paths = format.jsonPaths().get(name);
      if (paths == null) {
        add(name, type, WHOLE, false, used);
      } else {
        // The path $ says that the value is only counted or carried along, as through a sort.
        paths.stream()
            .filter(path -> !path.steps().isEmpty())
            .forEach(path -> add(name, type, path, path.carried(), used));
      }
    }
    return used;
  }

  private static void add(
      String name, Type type, JsonPath path, boolean carried, Set<String> used) {
    boolean whole = path.steps().isEmpty();
    if (whole && carried) {
      return;
    }
    boolean isRow = type.kind() == Type.Kind.ROW;
    for (int at = 0; at < type.fields().size(); at++) {
      if (whole || !isRow || type.storedName(at).equalsIgnoreCase(path.steps().getFirst().key())) {
        String member = name + "." + type.storedName(at);
        if (isRow) {
          used.add(member);
        }
        add(member, type.field(at), whole ? path : path.rest(), carried, used);
      }
    }
  }
}
