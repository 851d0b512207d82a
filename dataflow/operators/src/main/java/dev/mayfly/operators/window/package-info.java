/**
 * Window functions over sorted rows. A partition waits on a tape that spills, and each function
 * moves forward along it, so neither a partition nor a frame has to fit in memory.
 */
package dev.mayfly.operators.window;
