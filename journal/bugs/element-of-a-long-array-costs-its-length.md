# Work on each element of an array takes time in the square of its length

This bug is open. No fix has been tried, and it has no test yet.

**Found by** the tester of stress, a model.

**How it showed.** Subscripts and lambdas that use their own array cost over 15 times as much on arrays of 20,000 as on as many elements in arrays of 100.

**Cause.** `Unnest` and `LambdaCall` copy the whole value into each element's row, where each lookup decodes it again.
