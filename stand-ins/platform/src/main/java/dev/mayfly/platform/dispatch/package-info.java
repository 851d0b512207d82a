/**
 * The platform's decisions: admission, placement, retries, metering and which invocation gets which
 * fault. Everything here runs on the platform's one loop thread.
 */
package dev.mayfly.platform.dispatch;
