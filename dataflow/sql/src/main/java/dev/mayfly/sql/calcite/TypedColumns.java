package dev.mayfly.sql.calcite;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.sql.script.QueryText;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnnestOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Spells out the columns that only types can tell: those of {@code row.*}, and of an UNNEST that
 * names none. Calcite knows no types, so each place takes a small query of its own, which is
 * compiled but never run.
 */
final class TypedColumns {
  /**
   * What lies around a part of the query.
   *
   * @param around puts a query of one column in that part's place, and drops all that it cannot
   *     read
   * @param tables the names of the tables in reach
   */
  private record Context(UnaryOperator<SqlNode> around, List<String> tables) {
    /** The context of the expressions that read a FROM clause. */
    Context reading(@Nullable SqlNode from) {
      return new Context(
          value ->
              around.apply(
                  QueryMask.select(
                      new SqlNodeList(List.of(value), value.getParserPosition()), from, null)),
          Stream.concat(tables.stream(), aliases(from)).toList());
    }

    Context after(List<SqlNode> items) {
      return items.isEmpty()
          ? this
          : new Context(
              query ->
                  around.apply(
                      new SqlWith(
                          query.getParserPosition(),
                          new SqlNodeList(items, query.getParserPosition()),
                          query)),
              tables);
    }
  }

  private final RealNames names;
  private final Iterator<Type> known;
  private @Nullable SqlNode question;
  private int madeUp;

  private TypedColumns(RealNames names, List<Type> known) {
    this.names = names;
    this.known = known.iterator();
  }

  /**
   * Changes a parsed query in place, as far as the answers to earlier questions go.
   *
   * @return the query whose column's type is needed next, which shares the parsed one's parts, or
   *     null if all is spelled out
   */
  static @Nullable SqlNode spellOut(SqlNode query, RealNames names, List<Type> answers) {
    TypedColumns columns = new TypedColumns(names, answers);
    columns.visit(query, new Context(whole -> whole, List.of()));
    return columns.question;
  }

  /** Chains nest too deeply for recursion, so that is only for queries. */
  private void visit(SqlNode top, Context context) {
    Deque<SqlNode> rest = new ArrayDeque<>(List.of(top));
    Set<SqlNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!rest.isEmpty() && question == null) {
      switch (rest.pop()) {
        case SqlWith with -> {
          for (int at = 0; at < with.withList.size(); at++) {
            visit(
                ((SqlWithItem) with.withList.get(at)).query,
                context.after(with.withList.subList(0, at)));
          }
          visit(with.body, context.after(with.withList));
        }
        case SqlSelect select -> select(select, context);
        case SqlNode other ->
            RealNames.partsOf(other).stream()
                .filter(Objects::nonNull)
                .filter(seen::add)
                .forEach(rest::push);
      }
    }
  }

  private void select(SqlSelect select, Context outside) {
    if (select.getFrom() != null) {
      select.setFrom(table(select.getFrom(), null, outside));
    }
    Context context = outside.reading(select.getFrom());
    select.getOperandList().stream()
        .filter(part -> part != null && !part.equals(select.getFrom()))
        .forEach(part -> visit(part, context));
    select.setSelectList(
        new SqlNodeList(
            select.getSelectList().stream().flatMap(item -> items(item, context)).toList(),
            select.getSelectList().getParserPosition()));
  }

  private SqlNode table(SqlNode item, @Nullable SqlNode left, Context context) {
    SqlCall call = UnnestMask.callIn(item);
    if (item instanceof SqlJoin join) {
      join.setLeft(table(join.getLeft(), null, context));
      join.setRight(table(join.getRight(), join.getLeft(), context));
      if (join.getCondition() != null) {
        visit(join.getCondition(), context.reading(join.getLeft()));
      }
      return join;
    }
    Context inside = call == null ? context : context.reading(left);
    visit(item, inside);
    SqlCall as = item.getKind() == SqlKind.AS ? (SqlCall) item : null;
    if (call == null
        || !(call.getOperator() instanceof SqlUnnestOperator unnest)
        || (as != null && as.operandCount() > 2)) {
      return item;
    }
    SqlParserPos place = item.getParserPosition();
    List<String> words =
        new ArrayList<>(List.of(as == null ? "unnest " + madeUp++ : as.operand(1).toString()));
    for (Schema.Column argument :
        fieldsOf(SqlStdOperatorTable.ROW.createCall(place, call.getOperandList()), inside)) {
      words.addAll(unnested(argument.type()));
    }
    if (unnest.withOrdinality) {
      words.add(orMadeUp(""));
    }
    return SqlStdOperatorTable.AS.createCall(
        place,
        Stream.concat(
                Stream.of(SqlUtil.stripAs(item)),
                words.stream().map(word -> new SqlIdentifier(word, place)))
            .toList());
  }

  private List<String> unnested(Type type) {
    Stream<String> columns =
        type.kind() == Type.Kind.ARRAY && type.field(0).kind() == Type.Kind.ROW
            ? type.field(0).fields().stream().map(Schema.Column::name)
            : type.kind() == Type.Kind.MAP ? Stream.of("", "") : Stream.of("");
    return columns.map(this::orMadeUp).toList();
  }

  private Stream<SqlNode> items(SqlNode item, Context context) {
    SqlNode row = starredRow(item, context);
    if (row == null) {
      return Stream.of(item);
    }
    SqlParserPos place = item.getParserPosition();
    Refusals.refuseIf(
        Names.contains(row, part -> part.isA(SqlKind.QUERY)), item, "A subquery before .*");
    List<Schema.Column> fields = fieldsOf(row, context);
    return IntStream.range(0, fields.size())
        .mapToObj(
            at ->
                SqlValidatorUtil.addAlias(
                    SqlStdOperatorTable.ITEM.createCall(
                        place,
                        row,
                        ExpressionMask.apply(
                            "[]",
                            item,
                            List.of(
                                SqlLiteral.createExactNumeric(Integer.toString(at + 1), place)))),
                    orMadeUp(fields.get(at).name())));
  }

  private static @Nullable SqlNode starredRow(SqlNode item, Context context) {
    if (item instanceof SqlIdentifier star && star.isStar() && star.names.size() > 1) {
      boolean isTable =
          star.names.size() == 2
              && context.tables().stream().anyMatch(star.names.getFirst()::equalsIgnoreCase);
      return isTable ? null : star.skipLast(1);
    }
    return item instanceof SqlCall dot
            && dot.getKind() == SqlKind.DOT
            && dot.operand(1).toString().equals(QueryText.ALL_FIELDS)
        ? dot.operand(0)
        : null;
  }

  /** The fields of a row, or none if its type has yet to be asked for. */
  private List<Schema.Column> fieldsOf(SqlNode row, Context context) {
    if (!known.hasNext()) {
      question = question == null ? context.around().apply(row) : question;
      return List.of();
    }
    Type type = known.next();
    if (type.kind() != Type.Kind.ROW) {
      throw Refusals.at(row.getParserPosition(), "Only a table or a ROW can have .*, not " + type);
    }
    return type.fields();
  }

  private String orMadeUp(String name) {
    return name.isEmpty() ? names.unnamed(Integer.MAX_VALUE - madeUp++) : name;
  }

  private static Stream<String> aliases(@Nullable SqlNode from) {
    return from instanceof SqlJoin join
        ? Stream.concat(aliases(join.getLeft()), aliases(join.getRight()))
        : Stream.ofNullable(from).map(SqlValidatorUtil::alias).filter(Objects::nonNull);
  }
}
