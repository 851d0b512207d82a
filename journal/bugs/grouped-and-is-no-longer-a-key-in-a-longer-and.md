# A grouping key with AND or OR was refused at the start of a longer chain

**Found by** a model that tested the fixes to queries. `GROUP BY (x > 0 AND y > 0) HAVING (x > 0 AND y > 0) AND count(*) > 1` was
refused with "is not being grouped". 0.3.0 ran it, and the refusal was never released.

**Cause.** `ExpressionMask` flattened a chain of one operator into one call, so that a long one is not too deep. The key was
then no longer a part of the expression.

**Fix.** The first 64 operands stay nested as the parser gave them, and only the rest are flattened.

**Test.** `GuardsTest.aGroupingKeyMayStartALongerChain`.

**Cost.** A key of more than 64 operands must be in a function, or come last, to be part of a longer chain.
