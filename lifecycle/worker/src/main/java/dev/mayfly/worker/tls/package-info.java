/**
 * A worker's TLS, by BoringSSL. The JDK's would cost a new process 3 CPU-seconds of its first 2 GB:
 * see journal/a-workers-cycles.md. Only this package touches the native library.
 */
package dev.mayfly.worker.tls;
