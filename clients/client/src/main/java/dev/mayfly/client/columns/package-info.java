/** Reads from a plan where its result's columns come from. It touches nothing but the plan. */
package dev.mayfly.client.columns;
