/**
 * Ways to get payloads to a storm of workers, compared on loopback sockets with capped links. The
 * scheduler's core and the worker's lease logic are the product's; the log is in memory.
 */
package dev.mayfly.alternatives.payloads;
