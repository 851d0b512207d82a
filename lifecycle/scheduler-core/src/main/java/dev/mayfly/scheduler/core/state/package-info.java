/**
 * The replicated state, and the rules by which a log record changes it. Every member computes the
 * same state from the same log, so nothing here reads a clock, a setting or anything that only the
 * leader knows. Other packages can read the state, and change it only through {@link
 * dev.mayfly.scheduler.core.state.rules.Rules}.
 */
package dev.mayfly.scheduler.core.state;
