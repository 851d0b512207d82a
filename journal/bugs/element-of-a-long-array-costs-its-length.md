# Work on each element of an array takes time in the square of its length

**Found by** the tester of stress, a model.

**How it showed.** Subscripts and lambdas that use their own array cost over 15 times as much on arrays of 20,000 as on as many elements in arrays of 100.

**Cause.** `Unnest` and `LambdaCall` copy the whole value into each element's row, where each lookup decodes it again.

**Fix.** A vector could already pick its rows from a dictionary, and copy them only when asked. A nested value of over 1 KiB is now such a source, `SharedValue`. Subscripts, fields, `cardinality`, `contains`
and `array_position` decode it once, and find flat keys by a hash table. Long constants are shared in the same way. Caching the last value inside each function was the other option, but it would
still copy and compare the whole value for each element.

A function that goes through the whole array, such as `array_max`, still did so for each element. `OncePerValue` now computes any expression of shared values and constants once for each such value.
Moving it below the `UNNEST` in the plan was the other option. It would not reach the body of a lambda, and could fail for an array whose elements are all dropped.

**Test.** `LongValuesTest` compares the processor time for long arrays with that for short ones. Three of its five queries of whole arrays failed before `OncePerValue`, after 16 to 98 s.

**Cost.** A batch ends with each row that has a long value. A function of the array and of the element, such as a lambda that reads both or a search for a nested key, still goes through the array for each element,
which `soShouldAFunctionThatAlsoReadsTheElement` shows, marked as expected to fail.
A join or an exchange between `UNNEST` and the lookup can still copy the array, as the marked `soShouldASubscriptAfterAJoin` shows.
