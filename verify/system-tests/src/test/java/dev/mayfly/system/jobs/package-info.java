/** Job code that the tests ship to workers. It may use only the JDK, the API and the examples. */
package dev.mayfly.system.jobs;
