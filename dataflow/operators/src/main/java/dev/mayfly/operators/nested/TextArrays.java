package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import java.util.Arrays;

/** Cuts text into arrays and maps, and joins arrays into text. */
final class TextArrays {
  private final Members members = new Members();
  private final NestedBuilder built = new NestedBuilder();
  private final Vector pieces = new Vector(Type.VARCHAR);
  private final Vector pair = new Vector(Type.VARCHAR);

  void split(Vector[] in, int row, Vector out) {
    long limit = in.length > 2 ? in[2].getLong(row) : Long.MAX_VALUE;
    if (limit < 1) {
      throw new ArithmeticException("A text cannot be split into " + limit + " pieces");
    }
    cut(in[0], row, in[1], row, limit, pieces);
    built.clear();
    for (int piece = 0; piece < pieces.size(); piece++) {
      built.add(pieces, piece);
    }
    built.appendTo(out);
  }

  void splitToMap(Vector[] in, int row, Vector out) {
    cut(in[0], row, in[1], row, Long.MAX_VALUE, pieces);
    boolean isMap = out.type().kind() == Type.Kind.MAP;
    int last = pieces.size() - 1;
    int entries = pieces.offsets()[last] == pieces.offsets()[last + 1] ? last : last + 1;
    built.clear();
    for (int entry = 0; entry < entries; entry++) {
      cut(pieces, entry, in[2], row, Long.MAX_VALUE, pair);
      if (pair.size() != 2) {
        throw new ArithmeticException(
            ColumnNames.quote(pieces.getString(entry)) + " is not one key and one value");
      }
      if (!isMap) {
        built.begin();
      }
      built.add(pair, 0);
      built.add(pair, 1);
      if (!isMap) {
        built.end();
      }
    }
    if (isMap) {
      built.orderEntries(0, out.type());
    }
    built.appendTo(out);
  }

  private static void cut(
      Vector texts, int text, Vector delimiters, int row, long limit, Vector out) {
    byte[] delimiter = delimiters.bytes();
    int from = delimiters.offsets()[row];
    int length = delimiters.offsets()[row + 1] - from;
    if (length == 0) {
      throw new ArithmeticException("A text cannot be split at an empty delimiter");
    }
    byte[] bytes = texts.bytes();
    int start = texts.offsets()[text];
    int end = texts.offsets()[text + 1];
    out.clear();
    for (int at = start;
        at <= end - length && out.size() + 1L < limit;
        at = Math.max(at + 1, start)) {
      if (bytes[at] == delimiter[from]
          && Arrays.equals(bytes, at, at + length, delimiter, from, from + length)) {
        out.appendUtf8(bytes, start, at - start);
        start = at + length;
      }
    }
    out.appendUtf8(bytes, start, end - start);
  }

  /** It skips null elements, unless a third operand stands for them. */
  void join(Vector[] in, int row, Vector out) {
    members.open(in[0], row);
    pieces.clear();
    for (int member = 0; member < members.size(); member++) {
      if (members.isNull(member) && in.length < 3) {
        continue;
      }
      if (pieces.size() > 0) {
        pieces.appendFrom(in[1], row);
      }
      if (members.isNull(member)) {
        pieces.appendFrom(in[2], row);
      } else {
        members.appendTo(member, pieces);
      }
      if (pieces.offsets()[pieces.size()] > NestedBuilder.MAX_BYTES) {
        throw new UnsupportedValueException("An ARRAY_JOIN makes a text of more than 16 MiB");
      }
    }
    out.appendUtf8(pieces.bytes(), 0, pieces.offsets()[pieces.size()]);
  }
}
