/** The Java API: a {@link dev.mayfly.api.dataflow.Job} describes a dataflow from files to files. */
package dev.mayfly.api.dataflow;
