/**
 * Has Calcite parse a query, resolve its names, check its grouping and turn it into relational
 * algebra. Calcite never sees a value or a type: every column is ANY and every operator is opaque,
 * so none of its rules for padding, rounding, coercing or simplifying can change an answer.
 */
package dev.mayfly.sql.calcite;
