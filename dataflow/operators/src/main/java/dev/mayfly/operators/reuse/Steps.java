package dev.mayfly.operators.reuse;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.planner.plans.PartStep;
import java.util.Collections;
import java.util.List;

/** Makes steps whose columns need no names. */
final class Steps {
  private static final String NAME = "part";

  private Steps() {}

  static Schema schemaOf(List<Type> types) {
    return new Schema(types.stream().map(type -> new Schema.Column(NAME, type)).toList());
  }

  static Plan project(Plan input, List<Expr> exprs) {
    return new Plan.Project(input, exprs, Collections.nCopies(exprs.size(), NAME));
  }

  static Plan addColumn(Plan input, Operator.Spec operator, Type type) {
    return new Plan.Internal(
        input, input.schema().concat(schemaOf(List.of(type))), new PartStep.AddColumn(operator));
  }

  static Plan note(Plan input, String text) {
    return new Plan.Internal(input, input.schema(), new PartStep.Note(text));
  }
}
