package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.parquet.Footer.Field;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.StoredRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one part of a nested field, or all of it, as a type of the engine. */
abstract class TypedPart implements Vector.Source {
  /** Moved past each value that it reads. */
  final LeafCursor[] leaves;

  TypedPart(LeafCursor... leaves) {
    this.leaves = leaves;
  }

  /** Appends the next value to a vector of its type. */
  abstract void appendNext(Vector out) throws IOException;

  /** Adds the next value as a member of another. */
  abstract void addNext(NestedBuilder built) throws IOException;

  /** Fills an empty vector with some rows of the block, if none of its leaves repeats. */
  void fill(Vector out, int[] rows, int count) {
    appendTo(out, rows, count);
  }

  @Override
  public void appendTo(Vector out, int[] rows, int count) {
    try {
      for (int index = 0; index < count; index++) {
        for (LeafCursor leaf : leaves) {
          leaf.moveTo(rows[index]);
        }
        appendNext(out);
      }
    } catch (IOException | BadValueException e) {
      throw new BadInputException("In a Parquet file, " + e.getMessage(), e);
    }
  }

  /** A field that the file lacks, or that the job does not read. */
  static final class Absent extends TypedPart {
    private final @Nullable ConstantReader given;

    Absent(@Nullable ConstantReader given) {
      this.given = given;
    }

    @Override
    void appendNext(Vector out) {
      if (given == null) {
        out.appendNull();
      } else {
        out.appendFrom(given.value(), 0);
      }
    }

    @Override
    void addNext(NestedBuilder built) {
      if (given == null) {
        built.addNull();
      } else {
        built.add(given.value(), 0);
      }
    }
  }

  static final class Leaf extends TypedPart {
    Leaf(LeafCursor leaf) {
      super(leaf);
    }

    @Override
    void appendNext(Vector out) throws IOException {
      out.appendFrom(leaves[0].values(), leaves[0].take());
    }

    @Override
    void addNext(NestedBuilder built) throws IOException {
      built.add(leaves[0].values(), leaves[0].take());
    }

    @Override
    void fill(Vector out, int[] rows, int count) {
      FlatLeavesReader.fill(out, leaves[0].values(), rows, count);
    }
  }

  /** A nested part that is declared VARCHAR. */
  static final class Json extends TypedPart {
    private final NestedReader reader;
    private final Vector text = new Vector(Type.VARCHAR);

    Json(NestedReader reader) {
      super(reader.leavesFrom(0));
      this.reader = reader;
    }

    @Override
    void appendNext(Vector out) throws IOException {
      reader.appendNext(out);
    }

    @Override
    void addNext(NestedBuilder built) throws IOException {
      text.clear();
      appendNext(text);
      built.add(text, 0);
    }
  }

  /** A part that has members, unless its leaves are not defined as far as it. */
  abstract static class Group extends TypedPart {
    final Schema.Column column;
    final TypedPart[] members;
    private final int definition;
    private final NestedBuilder whole = new NestedBuilder();

    Group(Schema.Column column, int definition, List<TypedPart> members, LeafCursor[] leaves) {
      super(leaves);
      this.column = column;
      this.definition = definition;
      this.members = members.toArray(TypedPart[]::new);
    }

    /** Adds the members of a value that is not null, whose place in the builder is given. */
    abstract void addMembers(NestedBuilder built, int place) throws IOException;

    final boolean isNull() throws IOException {
      return leaves[0].definition() < definition;
    }

    private boolean passIfNull() throws IOException {
      boolean isNull = isNull();
      if (isNull) {
        AssemblingReader.pass(leaves);
      }
      return isNull;
    }

    @Override
    void appendNext(Vector out) throws IOException {
      if (passIfNull()) {
        out.appendNull();
        return;
      }
      try {
        whole.clear();
        addMembers(whole, 0);
      } catch (ArithmeticException e) {
        throw new BadValueException(
            "column %s can't be read. %s. Declare it VARCHAR, to read it as JSON."
                .formatted(column.name(), e.getMessage()));
      }
      whole.appendTo(out);
    }

    @Override
    void addNext(NestedBuilder built) throws IOException {
      if (passIfNull()) {
        built.addNull();
      } else {
        addMembers(built, built.begin());
        built.end();
      }
    }
  }

  /** A list or a map. */
  static final class Repeated extends Group {
    private final Field entry;

    Repeated(Schema.Column column, Field entry, List<TypedPart> members, LeafCursor[] leaves) {
      super(column, entry.definition() - 1, members, leaves);
      this.entry = entry;
    }

    @Override
    void addMembers(NestedBuilder built, int place) throws IOException {
      if (leaves[0].definition() < entry.definition()) {
        AssemblingReader.pass(leaves);
        return;
      }
      do {
        for (TypedPart member : members) {
          member.addNext(built);
        }
      } while (leaves[0].repetition() == entry.repetition());
      if (column.type().kind() == Type.Kind.MAP) {
        built.orderEntries(place, column.type());
      }
    }
  }

  static final class Struct extends Group implements StoredRows {
    private final int repetition;

    /** Whether its one leaf is read only to tell where it is null. */
    private final boolean hasWitness;

    Struct(Schema.Column column, Field field, List<TypedPart> members, LeafCursor[] leaves) {
      super(column, field.definition(), members, leaves);
      this.repetition = field.repetition();
      this.hasWitness = members.stream().allMatch(Absent.class::isInstance);
    }

    @Override
    void addMembers(NestedBuilder built, int place) throws IOException {
      for (TypedPart member : members) {
        member.addNext(built);
      }
      if (hasWitness) {
        do {
          leaves[0].pass();
        } while (leaves[0].column().field().repetition() > repetition
            && leaves[0].repetition() > repetition);
      }
    }

    @Override
    void fill(Vector out, int[] rows, int count) {
      out.pick(this, rows, count);
    }

    @Override
    public void field(int field, int[] rows, int count, Vector out) {
      if (members[field] instanceof Absent absent && absent.given != null) {
        fillUnlessNull(absent, rows, count, out);
      } else {
        members[field].fill(out, rows, count);
      }
    }

    /** A given value has no leaf of its own to say where the struct is null. */
    private void fillUnlessNull(Absent member, int[] rows, int count, Vector out) {
      try {
        for (int index = 0; index < count; index++) {
          leaves[0].moveTo(rows[index]);
          if (isNull()) {
            out.appendNull();
          } else {
            member.appendNext(out);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
