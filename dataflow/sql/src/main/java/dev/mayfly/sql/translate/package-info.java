/** Turns Calcite's untyped algebra into a typed plan. */
package dev.mayfly.sql.translate;
