package dev.mayfly.formats.json;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.LastValue;
import dev.mayfly.formats.value.TextBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Spells values of any one type as JSON. Maps and rows are objects. One thread uses it. */
public final class NestedJson {
  private final LastValue target = new LastValue();
  private final TextBuffer text;
  private final Level root;

  public NestedJson(Type type) {
    this(type, false);
  }

  /** See {@link TextBuffer#TextBuffer(java.io.OutputStream, boolean)}. */
  public NestedJson(Type type, boolean namesZones) {
    text = new TextBuffer(target, namesZones);
    root = new Level(type);
  }

  /** Appends a value's text to a VARCHAR vector, or null if it is null. */
  public void append(Vector values, int row, Vector out) {
    if (values.isNull(row)) {
      out.appendNull();
      return;
    }
    try {
      target.start(out);
      if (root.type.isNested()) {
        root.members.open(values, row);
        root.write();
      } else {
        JsonValues.write(values, row, text);
      }
      text.drain();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Level {
    private final Type type;
    private final Members members = new Members();
    private final Vector scalar;
    private final List<Level> fields = new ArrayList<>();
    private final List<byte[]> keys = new ArrayList<>();

    Level(Type type) {
      this.type = type;
      this.scalar = new Vector(type);
      for (int index = 0; index < type.fields().size(); index++) {
        fields.add(new Level(type.field(index)));
        keys.add(JsonValues.key(type.storedName(index)));
      }
    }

    /** Writes the value that its members are open on. */
    void write() throws IOException {
      boolean isArray = type.kind() == Type.Kind.ARRAY;
      boolean isMap = type.kind() == Type.Kind.MAP;
      text.append(isArray ? '[' : '{');
      for (int member = 0; member < members.size(); member++) {
        boolean isKey = isMap && member % 2 == 0;
        if (member > 0) {
          text.append(isMap && !isKey ? ':' : ',');
        }
        if (type.kind() == Type.Kind.ROW) {
          text.append(keys.get(member));
        }
        fields.get(member % fields.size()).writeMember(members, member, isKey);
      }
      text.append(isArray ? ']' : '}');
    }

    private void writeMember(Members outer, int member, boolean isKey) throws IOException {
      if (type.isNested() && !outer.isNull(member)) {
        outer.openMember(member, members);
        write();
        return;
      }
      scalar.clear();
      outer.appendTo(member, scalar);
      if (isKey) {
        JsonValues.writeString(scalar, 0, text);
      } else {
        JsonValues.write(scalar, 0, text);
      }
    }
  }
}
