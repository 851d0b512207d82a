package dev.mayfly.sql.calcite;

import dev.mayfly.api.plan.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/** Masks names, which may be a lambda's parameters or go on into fields, and lambdas themselves. */
final class NestedMask {
  private final ExpressionMask expressions;

  /** The parameters of the lambdas around what is being masked, outermost first. */
  private final List<String> variables = new ArrayList<>();

  NestedMask(ExpressionMask expressions) {
    this.expressions = expressions;
  }

  /** The first part of a name is a parameter if it can be, or else a table, or else a column. */
  SqlNode name(SqlIdentifier name) {
    if (name.isStar()) {
      return expressions.tables().column(name);
    }
    int variable = variables.lastIndexOf(name.names.getFirst().toLowerCase(Locale.ROOT));
    int length =
        variable < 0 && name.names.size() > 1 && expressions.tables().has(name.names.getFirst())
            ? 2
            : 1;
    SqlNode value =
        variable >= 0
            ? new Opaque(
                    "variable " + variable,
                    new Meaning.Variable(variable),
                    name.getParserPosition())
                .of(List.of())
            : expressions
                .tables()
                .column(length == name.names.size() ? name : name.getComponent(0, length));
    return fields(value, name.names.subList(length, name.names.size()), name);
  }

  /** A field of something other than a name. */
  SqlNode dot(SqlCall dot) {
    if (!(dot.operand(1) instanceof SqlIdentifier field) || field.isStar()) {
      throw Refusals.unsupported(dot, "Anything but a field's name after this dot");
    }
    return fields(expressions.mask(dot.<SqlNode>operand(0)), field.names, dot);
  }

  private SqlNode fields(SqlNode masked, List<String> names, SqlNode at) {
    SqlNode value = masked;
    for (String name : names) {
      value =
          ExpressionMask.apply(
              "field of",
              at,
              List.of(
                  value, expressions.constant(Exprs.literal(name.toLowerCase(Locale.ROOT)), at)));
    }
    return value;
  }

  /** Gives an item of a select list the name of the field that it is, if it is one. */
  static SqlNode namedAfterField(SqlNode item, SqlNode masked) {
    SqlNode last = item.getKind() == SqlKind.DOT ? ((SqlCall) item).operand(1) : item;
    return last instanceof SqlIdentifier name
            && !(masked instanceof SqlIdentifier)
            && (item.getKind() == SqlKind.DOT || !name.isSimple())
        ? SqlValidatorUtil.addAlias(masked, name.names.getLast())
        : masked;
  }

  /** The script writes a lambda as a call of its parameters' names and its body. */
  SqlNode lambda(SqlCall call) {
    List<SqlNode> names = call.getOperandList().subList(0, call.operandCount() - 1);
    int before = variables.size();
    for (SqlNode name : names) {
      String word = name.toString().toLowerCase(Locale.ROOT);
      if (variables.lastIndexOf(word) >= before) {
        throw Refusals.at(call.getParserPosition(), "The lambda has two parameters named " + name);
      }
      variables.add(word);
    }
    SqlNode body = expressions.mask(call.getOperandList().getLast());
    variables.subList(before, variables.size()).clear();
    Refusals.refuseIf(
        Names.contains(
            body,
            part -> part.isA(SqlKind.QUERY) || Names.isAggregate(part) || Names.isWindow(part)),
        call,
        "A subquery, an aggregate or a window function in a lambda");
    return new Opaque(
            "lambda " + names.size(), new Meaning.Lambda(names.size()), call.getParserPosition())
        .of(List.of(body));
  }
}
