/**
 * The clients of a run: analysts, readers and a scripted worker. They record what happens and judge
 * nothing.
 */
package dev.mayfly.chaos.load;
