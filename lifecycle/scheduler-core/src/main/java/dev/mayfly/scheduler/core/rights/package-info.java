/** Who may see, read and change each entry of the catalog. It holds no state. */
package dev.mayfly.scheduler.core.rights;
