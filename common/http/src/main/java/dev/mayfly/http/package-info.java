/** The HTTP/1.1 server and request authentication that the scheduler and the stand-ins share. */
package dev.mayfly.http;
