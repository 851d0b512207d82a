/** Decompresses files, from their start or from a place that an earlier attempt saved. */
package dev.mayfly.formats.compressed;
