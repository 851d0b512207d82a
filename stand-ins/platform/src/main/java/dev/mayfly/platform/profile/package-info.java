/**
 * The platform's limits and fault mix, and their JSON form. Plain values that every other package
 * may use.
 */
package dev.mayfly.platform.profile;
