/** Opens a store, with the safeguards that its kind needs. */
package dev.mayfly.storage.connect;
