/** Commands that start, stop, check and repair a cluster. */
package dev.mayfly.cli.operate;
