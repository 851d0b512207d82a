/** Gives SQL's operators and functions their types, and spells them as the engine's expressions. */
package dev.mayfly.sql.scalar;
