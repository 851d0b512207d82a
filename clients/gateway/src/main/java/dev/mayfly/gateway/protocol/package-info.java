/** The headers, types, values and errors of Trino's client protocol. It does no I/O. */
package dev.mayfly.gateway.protocol;
