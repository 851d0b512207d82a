/** A statement's steps from its first request to its last page. */
package dev.mayfly.gateway.flow;
