/** What can be done to a local cluster from outside its processes. */
package dev.mayfly.chaos.faults;
