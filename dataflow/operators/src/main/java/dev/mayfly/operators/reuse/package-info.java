/**
 * Rewrites the plan of a materialized view, so that it reads only those parts of its tables whose
 * results an earlier refresh has not stored. It runs where a job is first planned.
 */
@NullMarked
package dev.mayfly.operators.reuse;

import org.jspecify.annotations.NullMarked;
