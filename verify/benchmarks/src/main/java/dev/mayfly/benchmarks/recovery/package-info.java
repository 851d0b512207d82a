/** What each kind of fault costs by itself, as job code sees it. */
package dev.mayfly.benchmarks.recovery;
