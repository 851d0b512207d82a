/**
 * The bodies of the scheduler's HTTP API, as plain records that map to JSON by name. Times are Unix
 * milliseconds. docs/reference/http-api.md describes the routes.
 */
package dev.mayfly.scheduler.api;
