/** The scheduler's HTTP API, with leader discovery, failover and repeats. */
package dev.mayfly.client.http;
