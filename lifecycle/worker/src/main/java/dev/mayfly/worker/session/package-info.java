/**
 * Serves invocations: gives the {@link dev.mayfly.worker.lease.LeaseKeeper} real sockets, a clock
 * and the task thread. It carries out decisions and makes none.
 */
package dev.mayfly.worker.session;
