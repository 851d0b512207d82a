/** Nobody gets in who doesn't belong. */
package dev.mayfly.system.access;
