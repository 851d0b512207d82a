package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.json.JsonValues;
import dev.mayfly.formats.parquet.Footer.Field;
import dev.mayfly.formats.value.LastValue;
import dev.mayfly.formats.value.TextBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a struct, a list, a map or a variant as JSON text. Only the leaves that the job's JSON
 * paths can reach are read.
 */
final class NestedReader extends AssemblingReader {
  static final List<JsonPath> EVERYTHING = List.of(new JsonPath(List.of()));

  /** Writes the next value of part of the field, and moves its leaves past that. */
  interface Part {
    void write() throws IOException;
  }

  private final Leaves readers;

  private final LastValue target = new LastValue();
  private final TextBuffer text = new TextBuffer(target);

  /** Stands for a part that no path reaches, which has no leaves. */
  private final Part unread = () -> JsonValues.writeNull(text);

  private final Part root;

  /** While the parts are planned, the shape of the field that is in hand. */
  private NestedShape shape;

  private boolean hasDocuments;

  /** With no paths, it reads the whole field. */
  NestedReader(Field field, List<JsonPath> paths, NestedShape shape, Leaves readers) {
    this.shape = shape;
    this.readers = readers;
    this.root = member(field, paths.isEmpty() ? EVERYTHING : paths);
  }

  private Part member(Field field, List<JsonPath> paths) {
    if (field.isRepeated()) {
      return repeated(field, '[', ']', () -> content(field, inside(paths, null)));
    }
    int from = leaves.size();
    Part content = content(field, paths);
    if (field.children().isEmpty() || leaves.size() == from) {
      return content;
    }
    LeafCursor[] own = leavesFrom(from);
    return () -> {
      if (own[0].definition() >= field.definition()) {
        content.write();
      } else {
        JsonValues.writeNull(text);
        pass(own);
      }
    };
  }

  /** A field's value, given that it has one. */
  Part content(Field field, List<JsonPath> paths) {
    if (field.children().isEmpty()) {
      return scalar(field, paths);
    }
    if (field.isVariant()) {
      hasDocuments = true;
      // Each of its values has a type of its own.
      shape = new NestedShape();
      return new VariantField(this, field, paths, text);
    }
    if (field.element().isSetLogicalType() && !field.isList() && !field.isMap()) {
      throw new IllegalArgumentException(
          field.element().getName() + " has an unknown logical type");
    }
    Field pair = field.mapEntry();
    if (pair != null) {
      return repeated(pair, '{', '}', () -> entry(pair, inside(paths, null)));
    }
    Field element = field.listElement();
    if (element != null) {
      Field inner = field.children().getFirst();
      boolean bare = element.equals(inner);
      List<JsonPath> rest = inside(paths, null);
      return repeated(inner, '[', ']', () -> bare ? content(inner, rest) : member(element, rest));
    }
    return struct(field, paths);
  }

  private Part scalar(Field field, List<JsonPath> paths) {
    if (!field.isJson() && paths.stream().noneMatch(path -> path.steps().isEmpty())) {
      return unread;
    }
    StoredType stored = StoredType.of(field.element());
    Type own = stored.widest();
    LeafCursor leaf =
        new LeafCursor(readers.open(field, stored, shape.typeFor(own)), shape.dropsPoints(own));
    leaves.add(leaf);
    hasDocuments |= field.isJson();
    return field.isJson() ? () -> leaf.writeDocument(text) : () -> leaf.write(text, false);
  }

  private Part struct(Field field, List<JsonPath> paths) {
    List<byte[]> keys = new ArrayList<>();
    List<Part> parts = new ArrayList<>();
    NestedShape outer = shape;
    for (Field child : field.children()) {
      shape = outer.member(child.name());
      List<JsonPath> rest = inside(paths, child.element().getName());
      if (!rest.isEmpty()) {
        keys.add(JsonValues.key(child.element().getName()));
        parts.add(member(child, rest));
      }
    }
    if (parts.isEmpty()) {
      return unread;
    }
    byte[][] openings = keys.toArray(byte[][]::new);
    Part[] members = parts.toArray(Part[]::new);
    return () -> {
      for (int index = 0; index < members.length; index++) {
        text.append(index == 0 ? '{' : ',');
        text.append(openings[index]);
        members[index].write();
      }
      text.append('}');
    };
  }

  private Part entry(Field pair, List<JsonPath> paths) {
    if (!pair.children().getFirst().children().isEmpty()) {
      throw new IllegalArgumentException("the keys of a map are nested");
    }
    Field keys = pair.children().getFirst();
    LeafCursor key = leaf(keys, StoredType.of(keys.element()));
    Part value = member(pair.children().getLast(), paths);
    return () -> {
      key.write(text, true);
      text.append(':');
      value.write();
    };
  }

  Part repeated(Field field, char open, char close, Supplier<Part> planned) {
    int from = leaves.size();
    Part element = planned.get();
    LeafCursor[] own = leavesFrom(from);
    if (own.length == 0) {
      return unread;
    }
    return () -> {
      text.append(open);
      if (own[0].definition() < field.definition()) {
        pass(own);
      } else {
        element.write();
        while (own[0].repetition() == field.repetition()) {
          text.append(',');
          element.write();
        }
      }
      text.append(close);
    };
  }

  /** What is left of the paths that go into a key, or with no key, into any element. */
  static List<JsonPath> inside(List<JsonPath> paths, @Nullable String key) {
    return paths.stream()
        .filter(
            path ->
                path.steps().isEmpty() || key == null || key.equals(path.steps().getFirst().key()))
        .map(path -> path.steps().isEmpty() ? path : path.rest())
        .toList();
  }

  LeafCursor leaf(Field field, StoredType stored) {
    leaves.add(new LeafCursor(readers.open(field, stored, stored.widest()), false));
    return leaves.getLast();
  }

  /** Whether some leaf holds JSON or part of a variant, and not a value. */
  boolean hasDocuments() {
    return hasDocuments;
  }

  @Override
  void appendNext(Vector out) throws IOException {
    target.start(out);
    root.write();
    text.drain();
    if (out.bytes()[out.offsets()[out.size() - 1]] == 'n') {
      out.resize(out.size() - 1);
      out.appendNull();
    }
  }

  /** Appends a leaf's value that is not text, as its JSON spells it but with no quotes. */
  void appendSpelled(LeafCursor leaf, int row, Vector out) throws IOException {
    if (leaf.values().isNull(row)) {
      out.appendNull();
    } else {
      target.start(out);
      if (!leaf.writeIfWhole(row, text)) {
        text.appendValue(leaf.values(), row);
      }
      text.drain();
    }
  }
}
