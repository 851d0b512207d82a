/**
 * Plans the statements of a transaction as one job, in phases. Each statement is planned on a
 * private catalog that holds what the earlier ones wrote, and the last phase commits the net
 * change.
 */
package dev.mayfly.statements.transaction;
