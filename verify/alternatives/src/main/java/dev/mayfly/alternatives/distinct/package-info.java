/** Plans for distinct counts beside other aggregates. */
package dev.mayfly.alternatives.distinct;
