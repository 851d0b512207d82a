/** Seeded faults, injected between an operation and its reply. */
package dev.mayfly.storage.server.faults;
