package dev.mayfly.scheduler.core.state.jobs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/**
 * Marks a method that changes the state. It is public only so that the state's other packages can
 * call it. {@code StateLayersTest} keeps all other code from it, and from the state's fields.
 */
@Target(ElementType.METHOD)
public @interface ForRules {}
