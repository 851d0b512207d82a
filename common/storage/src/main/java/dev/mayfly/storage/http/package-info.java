/**
 * Connections to a store's endpoints: TLS, deadlines, retries and second requests for late answers.
 */
package dev.mayfly.storage.http;
