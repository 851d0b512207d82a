/** The main job at full speed, which measures the engine. */
package dev.mayfly.benchmarks.join;
