# A cast of parsed JSON to a nested type rounded its decimals

**Found by** a tester of SQL, a model.

**How it showed.** `CAST(json_parse(body) AS ROW(amount DECIMAL(38,18)))` kept about 16 digits, and a map's keys came
out sorted. Trino keeps the digits and the order.

**Cause.** `json_parse` reads fractions as doubles and sorts keys, as Trino's does. But Trino leaves it out when a cast
to a nested type follows, unless the text is a constant. All recorded comparisons had used constants.

**Fix.** Such a cast reads the text itself, and members keep their numbers' digits unless they stay `JSON`. `TRY_CAST`
in Trino's dialect still parses first, as Trino's does.

**Test.** `TrinoDialectTest`, with the answers that `verify/trino/columns.py` took from Trino for columns.

**Cost.** A repeated key in such an object now fails the cast, as in Trino.
