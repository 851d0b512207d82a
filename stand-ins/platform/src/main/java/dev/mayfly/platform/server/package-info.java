/**
 * The platform's ports: Lambda's Invoke API, the admin routes and the hosts' links. It
 * authenticates and parses, and leaves decisions to the dispatch package.
 */
package dev.mayfly.platform.server;
