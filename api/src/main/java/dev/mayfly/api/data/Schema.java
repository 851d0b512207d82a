package dev.mayfly.api.data;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Named, typed columns. Names ignore letter case, and may repeat, as they do after a join. */
public record Schema(List<Column> columns) implements Serializable {
  /** One column. */
  public record Column(String name, Type type) implements Serializable {
    @Override
    public String toString() {
      return name + " " + type;
    }
  }

  public Schema {
    columns = List.copyOf(columns);
  }

  public static Schema of(Column... columns) {
    return new Schema(List.of(columns));
  }

  /** Reads a list such as {@code "account BIGINT, rate DECIMAL(8,4)"}. */
  public static Schema parse(String text) {
    return new Schema(TypeText.columns(text));
  }

  public int size() {
    return columns.size();
  }

  public String name(int index) {
    return columns.get(index).name();
  }

  public Type type(int index) {
    return columns.get(index).type();
  }

  public List<Type> types() {
    List<Type> types = new ArrayList<>();
    for (Column column : columns) {
      types.add(column.type());
    }
    return types;
  }

  /** Returns the index of the first column of that name, or -1. */
  public int find(String name) {
    for (int index = 0; index < size(); index++) {
      if (name(index).equalsIgnoreCase(name)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the index of the only column of that name, or throws. */
  public int indexOf(String name) {
    int found = find(name);
    if (found < 0) {
      throw new IllegalArgumentException("No column '" + name + "' in (" + this + ")");
    }
    for (int index = found + 1; index < size(); index++) {
      if (name(index).equalsIgnoreCase(name)) {
        throw new IllegalArgumentException("More than one column '" + name + "' in (" + this + ")");
      }
    }
    return found;
  }

  /** The given columns, in the given order. */
  public Schema select(List<Integer> indexes) {
    return new Schema(indexes.stream().map(columns::get).toList());
  }

  /** These columns and then the other's. */
  public Schema concat(Schema other) {
    List<Column> all = new ArrayList<>(columns);
    all.addAll(other.columns);
    return new Schema(all);
  }

  @Override
  public String toString() {
    return columns.stream().map(Column::toString).collect(Collectors.joining(", "));
  }
}
