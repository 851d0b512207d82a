/**
 * Jobs whose output shows a lost, repeated or reordered row. They run on workers, so they use only
 * the job API.
 */
package dev.mayfly.chaos.jobs;
