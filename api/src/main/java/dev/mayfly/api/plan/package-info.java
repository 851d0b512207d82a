/**
 * The one logical plan that the dataflow API and SQL both compile to. Columns are referred to by
 * position, and every node checks its types when it is built.
 */
package dev.mayfly.api.plan;
