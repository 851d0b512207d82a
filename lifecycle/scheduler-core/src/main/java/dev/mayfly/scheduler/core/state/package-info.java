/**
 * The replicated state, and the rules by which a log record changes it. Every member computes the
 * same state from the same log, so nothing here reads a clock, a setting or anything that only the
 * leader knows. Code outside this package and those below it can read the state, and change it only
 * through {@link dev.mayfly.scheduler.core.state.rules.Rules}.
 *
 * <p>{@link dev.mayfly.scheduler.core.state.State} holds the parts in {@code catalog}, {@code
 * jobs}, {@code keys}, {@code outputs} and {@code cluster}, which know nothing of it. {@code
 * rules}, {@code statements} and {@code bucket} work on the whole.
 */
package dev.mayfly.scheduler.core.state;
