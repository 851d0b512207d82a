/** The five promises, under faults of every process. README.md maps each fault to its test. */
package dev.mayfly.system.promises;
