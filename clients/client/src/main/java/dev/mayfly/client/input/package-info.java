/** Finds and pins a job's input files and their columns, all from one state of the bucket. */
package dev.mayfly.client.input;
