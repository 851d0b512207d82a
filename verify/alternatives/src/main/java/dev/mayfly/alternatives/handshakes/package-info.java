/** A way to keep the JDK's TLS handshakes off the threads that carry heartbeats. */
package dev.mayfly.alternatives.handshakes;
