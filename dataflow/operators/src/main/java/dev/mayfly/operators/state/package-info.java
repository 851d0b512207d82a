/** How operators store rows and state: checksummed blocks, spools of them, and checkpoints. */
package dev.mayfly.operators.state;
