/** Ports for the tests of other modules. It uses only the JDK. */
package dev.mayfly.testports;
