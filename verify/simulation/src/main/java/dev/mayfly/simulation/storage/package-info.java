/** An object store whose requests can fail, stall or land late, and whose objects can be lost. */
package dev.mayfly.simulation.storage;
