/**
 * The {@code mayfly chaos} command: scenarios of faults under load, and their reports. The product
 * never depends on it.
 */
package dev.mayfly.chaos;
