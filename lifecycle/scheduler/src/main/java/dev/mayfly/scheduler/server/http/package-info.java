/** The HTTP/JSON API of docs/http-api.md, and the web page. */
package dev.mayfly.scheduler.server.http;
