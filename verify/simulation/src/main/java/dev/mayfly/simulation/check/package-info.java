/**
 * The oracle. It keeps its own account of jobs, tasks and leases from what the log accepted, what
 * workers really did and what storage holds, and checks each invariant inside every event that
 * could break it. It reads the core's state only to compare with, and to learn that a job failed.
 */
package dev.mayfly.simulation.check;
