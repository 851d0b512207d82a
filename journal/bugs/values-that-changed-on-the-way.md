# Unnested text was taken for JSON, and values lost their zones or signs

A model found these by [comparing queries with a real Trino](../everyday-queries.md). They are **fixed**, and `KeptValuesTest` tests them.

| Fault | Cause | Fix |
|---|---|---|
| After `UNNEST` of texts, `x = 'promo'` and `coalesce(x, 'none')` failed, and `x = ' 1'` matched `'1'` | The step was first made for `json_each`, and `JsonTyping` still took all its members for JSON | It looks at the input's type |
| `array_sort`, `array_max`, `array_distinct` and their kin turned the instants inside rows and arrays to UTC | They returned the canonical forms that they had compared | `OwnForms` gives back the array's own elements |
| `histogram` turned instants to UTC | It sorted its keys by making the map canonical | Instants are left unsorted |
| A correlated subquery saw `-0.0` as `0.0`, and one order for equal maps | It ran once for each distinct outer value, and only zones were told apart | Every form is told apart, and is restored from its key |
| `try` gave null for a date past the year 294,000, which Trino has | The microseconds overflowed before the range was checked | The overflow is that limit's error |
| `TRY_CAST('0x1p3' AS DOUBLE)` was null, and is 8 in Trino | The spelling was not known | Trino's dialect refuses it by name |

Two differences are left. A group whose key is `-0.0` shows `0.0`, since keeping the sign would add a measure to every grouping by a double.
Two constant maps that differ only in order may be taken for one, as in two calls of `arbitrary`. That one has [since been fixed](constant-maps-of-another-order-are-taken-for-one.md).
