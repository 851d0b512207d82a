/** The HTTP/JSON API of docs/reference/http-api.md, and the web page. */
package dev.mayfly.scheduler.server.http;
