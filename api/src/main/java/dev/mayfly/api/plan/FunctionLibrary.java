package dev.mayfly.api.plan;

import java.util.List;
import java.util.ServiceLoader;

/** SQL's scalar functions. The engine provides them, since the API has no code for any. */
public interface FunctionLibrary {
  /**
   * Builds a call, with the conversions that SQL would make.
   *
   * @throws IllegalArgumentException if there is no such function, or the arguments do not suit it
   */
  Expr call(String name, List<Expr> arguments);

  /** The library of the engine that plans the job. */
  static FunctionLibrary ofEngine() {
    return ServiceLoader.load(FunctionLibrary.class, FunctionLibrary.class.getClassLoader())
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "Functions need the engine: submit the job, or run it with JobTester"));
  }
}
