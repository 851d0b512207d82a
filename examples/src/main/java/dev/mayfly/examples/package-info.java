/** Example jobs, written against the API alone. */
package dev.mayfly.examples;
