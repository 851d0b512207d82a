/** The main job's input, and its answer as computed without any of the engine's code. */
package dev.mayfly.benchmarks.data;
