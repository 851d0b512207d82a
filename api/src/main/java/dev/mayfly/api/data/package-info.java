/**
 * Types, schemas and the two shapes of data: {@link dev.mayfly.api.data.Row} for users' functions,
 * and columnar {@link dev.mayfly.api.data.Batch}es for the engine and the file formats.
 */
package dev.mayfly.api.data;
