/** Commands that submit, follow and cancel jobs. */
package dev.mayfly.cli.jobs;
