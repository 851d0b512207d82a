/** Where the schedulers of a cluster can be reached, and which of them leads. */
package dev.mayfly.scheduler.server.members;
