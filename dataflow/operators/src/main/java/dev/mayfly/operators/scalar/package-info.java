/**
 * Gives SQL's operators and functions their types, and spells them as the engine's expressions. It
 * runs on the client, for queries and for Java jobs.
 */
package dev.mayfly.operators.scalar;
