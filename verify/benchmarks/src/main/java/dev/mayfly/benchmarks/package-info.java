/** The demo and the benchmarks. They use the product as a client does, and check every answer. */
package dev.mayfly.benchmarks;
