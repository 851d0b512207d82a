/**
 * Takes transactions from their admission to the copies of their commits. It parses no table
 * format.
 */
package dev.mayfly.scheduler.core.leader.tables;
