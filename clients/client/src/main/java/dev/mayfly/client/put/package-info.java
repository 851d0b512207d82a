/** The steps by which a put changes keys in order with other puts, and survives being cut off. */
package dev.mayfly.client.put;
