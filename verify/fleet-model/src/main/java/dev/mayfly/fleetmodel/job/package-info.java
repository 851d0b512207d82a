/**
 * The job as the real planner cuts it, and what each task reads, computes and writes. No row
 * exists.
 */
package dev.mayfly.fleetmodel.job;
