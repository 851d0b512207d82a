/** Turns text into typed values and back. A value is read exactly or refused. */
package dev.mayfly.formats.value;
