/**
 * The rules by which each log record changes the state. {@link
 * dev.mayfly.scheduler.core.state.rules.Rules} applies a record, and the other classes each take
 * one kind.
 */
package dev.mayfly.scheduler.core.state.rules;
