package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.ValueParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON text as an ARRAY, a MAP or a ROW. A row takes an object's keys in any letter case, as
 * a table's columns do, or an array's elements in order. One thread uses it.
 */
public final class NestedParser {
  private static final int ABSENT = -1;

  private final JsonChecker checker = new JsonChecker();
  private final Escapes escapes = new Escapes();
  private final NestedBuilder built = new NestedBuilder();
  private final Level root;
  private byte[] line = {};
  private @Nullable Findings findings;

  public NestedParser(Schema.Column column, TableOptions options) {
    root = new Level(column, options);
  }

  /** Has it tell which fields the objects have. */
  public void reportTo(Findings ofScan) {
    findings = ofScan;
  }

  /**
   * Appends a value, or returns false if the text is not JSON.
   *
   * @throws BadValueException if the JSON does not suit the type
   */
  public boolean append(byte[] bytes, int from, int to, Vector out) {
    if (!checker.isValid(bytes, from, to)) {
      return false;
    }
    line = checker.line();
    int start = JsonSyntax.pastSpaces(line, 0);
    if (line[start] == 'n') {
      out.appendNull();
      return true;
    }
    try {
      built.clear();
      root.addMembers(start, 0);
    } catch (ArithmeticException e) {
      throw root.refusal(start, "can't be read. " + e.getMessage() + ".");
    }
    built.appendTo(out);
    return true;
  }

  private int past(int value) {
    return JsonSyntax.pastValue(line, value, 0);
  }

  /** From the end of a member to the next one, or to the closing bracket. */
  private int next(int end) {
    int at = JsonSyntax.pastSpaces(line, end);
    return line[at] == ',' ? JsonSyntax.pastSpaces(line, at + 1) : at;
  }

  private int valueOf(int key) {
    return JsonSyntax.pastSpaces(line, JsonSyntax.pastKey(line, key));
  }

  private final class Level {
    private final Schema.Column column;
    private final List<Level> fields = new ArrayList<>();
    private final Map<String, Integer> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    /** Where each field's value starts. */
    private final int[] found;

    /** The fields that some object has had. */
    private final BitSet met = new BitSet();

    private boolean hasMetAStrayKey;

    private final Vector scalar;

    /** Those of strings and of numbers, whose spelling JSON fixes. None if it is nested. */
    private final List<ValueParser> parsers;

    Level(Schema.Column column, TableOptions options) {
      Type type = column.type();
      this.column = column;
      this.found = new int[type.fields().size()];
      this.scalar = new Vector(type);
      this.parsers =
          type.isNested()
              ? List.of()
              : List.of(
                  ValueParser.of(column, options, false), ValueParser.of(column, options, true));
      for (int index = 0; index < found.length; index++) {
        String name = type.storedName(index);
        fields.add(
            new Level(new Schema.Column(column.name() + "." + name, type.field(index)), options));
        byName.put(name, index);
      }
    }

    /** Adds the value that starts at an index, and returns its end. */
    int add(int from) {
      if (line[from] == 'n') {
        built.addNull();
        return past(from);
      } else if (column.type().isNested()) {
        int end = addMembers(from, built.begin());
        built.end();
        return end;
      }
      int to = past(from);
      scalar.clear();
      if (line[from] == '"') {
        escapes.decode(line, from + 1, to - 1);
        parsers.getFirst().append(escapes.bytes(), 0, escapes.length(), scalar);
      } else {
        parsers.getLast().append(line, from, to, scalar);
      }
      built.add(scalar, 0);
      return to;
    }

    int addMembers(int open, int place) {
      Type.Kind kind = column.type().kind();
      int at = JsonSyntax.pastSpaces(line, open + 1);
      if (line[open] == '[' && kind != Type.Kind.MAP) {
        int count = 0;
        for (; line[at] != ']' && (kind == Type.Kind.ARRAY || count < fields.size()); count++) {
          at = next(fields.get(count % fields.size()).add(at));
        }
        if (kind == Type.Kind.ROW && (count < fields.size() || line[at] != ']')) {
          throw refusal(open, "does not have an element for each field.");
        }
      } else if (line[open] == '{' && kind == Type.Kind.MAP) {
        while (line[at] != '}') {
          fields.getFirst().add(at);
          at = next(fields.getLast().add(valueOf(at)));
        }
        built.orderEntries(place, column.type());
      } else if (line[open] == '{' && kind == Type.Kind.ROW) {
        at = addFields(open, at);
      } else {
        throw refusal(open, kind == Type.Kind.ARRAY ? "is not an array." : "is not an object.");
      }
      return at + 1;
    }

    /** Returns where the object closes. */
    private int addFields(int open, int firstKey) {
      Arrays.fill(found, ABSENT);
      int at = firstKey;
      while (line[at] != '}') {
        escapes.decode(line, at + 1, past(at) - 1);
        Integer field = byName.get(escapes.text());
        int value = valueOf(at);
        int end = past(value);
        if (field != null) {
          int earlier = found[field];
          if (earlier != ABSENT && !Arrays.equals(line, earlier, past(earlier), line, value, end)) {
            throw refusal(
                open, "has more than one key named " + escapes.text() + ", with different values.");
          }
          found[field] = value;
          noteKeyOf(field);
        } else {
          noteStrayKey();
        }
        at = next(end);
      }
      for (int field = 0; field < found.length; field++) {
        if (found[field] == ABSENT) {
          built.addNull();
        } else {
          fields.get(field).add(found[field]);
        }
      }
      return at;
    }

    private void noteKeyOf(int field) {
      if (findings != null && !met.get(field)) {
        met.set(field);
        findings.foundField(fields.get(field).column.name());
      }
    }

    /** Without such a key no field is misspelled. The job clears each field that any task meets. */
    private void noteStrayKey() {
      if (findings != null && !hasMetAStrayKey) {
        hasMetAStrayKey = true;
        for (Level field : fields) {
          findings.absentField(field.column.name(), escapes.text());
        }
      }
    }

    BadValueException refusal(int value, String problem) {
      return new BadValueException(
          column, new String(line, value, past(value) - value, UTF_8), problem);
    }
  }
}
