/** Reading settings from environment variables. */
package dev.mayfly.storage.environment;
