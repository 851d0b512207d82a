/** Plans joins: which side runs first, how the sides meet, and what to do about hot keys. */
package dev.mayfly.operators.planner.joins;
