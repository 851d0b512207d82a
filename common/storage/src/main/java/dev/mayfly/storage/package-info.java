/**
 * The object store interface and its settings. Every worker loads this package and those below it,
 * so they depend on {@code java.base} alone.
 */
package dev.mayfly.storage;
