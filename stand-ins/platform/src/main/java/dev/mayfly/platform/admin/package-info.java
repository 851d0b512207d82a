/**
 * What the admin routes send and return, and a client for them. Times are the platform's clock, in
 * Unix milliseconds, so figures from different hosts can be compared.
 */
package dev.mayfly.platform.admin;
