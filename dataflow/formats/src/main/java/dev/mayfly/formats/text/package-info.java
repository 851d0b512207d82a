/**
 * Line-based files: decompression, buffering, resuming and line numbers, for CSV and JSON Lines.
 */
package dev.mayfly.formats.text;
