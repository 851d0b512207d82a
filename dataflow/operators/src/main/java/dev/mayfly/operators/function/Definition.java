package dev.mayfly.operators.function;

import dev.mayfly.api.data.Type;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.List;

/**
 * A function with one signature, which is null wherever an argument is.
 *
 * @param required how many of the parameters a call must have
 * @param mayFail whether some arguments fail the job
 */
public record Definition(
    List<Type> parameters, int required, Type result, boolean mayFail, ScalarFunction code) {

  static Definition of(Type result, List<Type> parameters, ScalarFunction.OfRow code) {
    return ofVectors(result, parameters, ScalarFunction.strict(code));
  }

  static Definition ofVectors(Type result, List<Type> parameters, ScalarFunction code) {
    return new Definition(parameters, parameters.size(), result, false, code);
  }

  Definition lastIsOptional() {
    return new Definition(parameters, required - 1, result, mayFail, code);
  }

  Definition failing() {
    return new Definition(parameters, required, result, true, code);
  }

  /**
   * Whether a parameter takes the type as it is: any integer serves as BIGINT, a DATE as TIMESTAMP,
   * and a time as one with more digits.
   */
  public boolean accepts(int parameter, Type type) {
    Type wanted = parameters.get(parameter);
    return wanted.equals(type)
        || (wanted.kind() == type.kind() && type.kind().hasSeconds())
        || (wanted.equals(Type.BIGINT) && type.isIntegral())
        || (wanted.equals(Type.TIMESTAMP) && type.equals(Type.DATE));
  }
}
