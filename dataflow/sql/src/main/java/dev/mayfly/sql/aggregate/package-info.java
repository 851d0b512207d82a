/**
 * Spells SQL's aggregates, grouping sets and window functions as the engine's groupings and
 * windows. It does not use Calcite.
 */
package dev.mayfly.sql.aggregate;
