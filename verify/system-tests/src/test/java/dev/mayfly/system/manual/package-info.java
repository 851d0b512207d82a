/** Holds the manual to the product: its commands run as shown, and its links lead somewhere. */
package dev.mayfly.system.manual;
