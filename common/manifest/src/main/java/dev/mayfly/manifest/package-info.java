/**
 * The manifest that publishes a job's output: its format, its key, how readers find the newest, and
 * how old versions are pruned. docs/reference/outputs.md describes the format.
 */
package dev.mayfly.manifest;
