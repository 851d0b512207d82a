"""Queries whose meaning in Trino lies in their syntax, or in the form in which values are held."""

MAPS = """(VALUES (1, MAP(ARRAY['b', 'a'], ARRAY[1, 2])), (2, MAP(ARRAY['a', 'b'], ARRAY[2, 1])),
(3, MAP(ARRAY['z', 'c', 'k'], ARRAY[3, 4, 5]))) t(i, m)"""
ZEROS = """(VALUES (1, ARRAY[-0e0, 5e0]), (2, ARRAY[0e0, 1e0]), (3, ARRAY[0e0, 5e0])) t(i, a)"""
# Texts in the forms that are read from their bytes, and just outside those.
NEARLY_PLAIN = (
    "0 -0 5. -5. - -1.5 2.5 007 127 128 -128 -129 1.005 99.995 123456789012345678 1.2.3 1- --1 .5"
    " 1234567890123456789 9007199254740993 16777217 -0.00 2027-01-04 2027-02-30 0999-01-01"
    " 2027-13-01 2027-1-004 2027-01-0x 9999-12-31 2027-00-10"
)

QUERIES = [
    *(
        f"SELECT transform(split('{NEARLY_PLAIN}', ' '), x -> TRY_CAST(x AS {kind}))"
        for kind in ("TINYINT", "BIGINT", "DECIMAL(4,2)", "DECIMAL(30,1)", "DOUBLE", "REAL", "DATE")
    ),
    *(
        f"SELECT {value} FROM {MAPS} ORDER BY i"
        for value in (
            *("map_keys(m)", "map_values(m)", "map_entries(map_filter(m, (k, v) -> v > 0))"),
            *("map_keys(transform_keys(m, (k, v) -> -v))", "m"),
            "map_keys(map_concat(m, MAP(ARRAY['y', 'a'], ARRAY[0, 0])))",
            "m = MAP(ARRAY['a', 'b'], ARRAY[2, 1])",
            "ROW(m) IS DISTINCT FROM ROW(MAP(ARRAY['b', 'a'], ARRAY[1, 2]))",
            "contains(ARRAY[m], MAP(ARRAY['b', 'a'], ARRAY[1, 2]))",
        )
    ),
    f"SELECT k FROM {MAPS}, UNNEST(m) WITH ORDINALITY u(k, v, n) ORDER BY i, n",
    f"SELECT map_keys(m) FROM {MAPS} GROUP BY m HAVING count(*) = 1",
    f"SELECT i FROM {ZEROS} ORDER BY a, i DESC",
    f"SELECT a FROM {ZEROS} ORDER BY a, i",
    f"SELECT rank() OVER (ORDER BY a) FROM {ZEROS} ORDER BY i",
    *(
        f"SELECT {measure} FROM {rows}"
        for rows, key in ((MAPS, "m"), (ZEROS, "a"))
        for measure in (f"count(DISTINCT {key})", f"approx_distinct({key})")
    ),
    f"WITH r AS (SELECT * FROM {MAPS}) SELECT count(*) FROM r a JOIN r b ON a.m = b.m",
    f"WITH r AS (SELECT * FROM {MAPS}) SELECT count(*) FROM r WHERE m IN (SELECT m FROM r WHERE i = 1)",
    *(f"SELECT {name}(x) FROM (VALUES -0e0) t(x)" for name in ("min", "max", "sum", "array_agg")),
    *(
        query.format(f"(VALUES {zero}, {zero}) t(x)")
        for zero in ("round(-0.2e0)", "0e0", "REAL '-0.0'", "ARRAY[-0e0]")
        for query in (
            *("SELECT x FROM {0} GROUP BY x", "SELECT DISTINCT x FROM {0}"),
            "SELECT x FROM {0} GROUP BY ROLLUP (x) ORDER BY x",
            *("SELECT x FROM {0} UNION SELECT x FROM {0}", "SELECT array_agg(DISTINCT x) FROM {0}"),
            "SELECT x FROM {0} INTERSECT SELECT x FROM {0}",
            "SELECT x FROM {0} EXCEPT SELECT NULL",
            "SELECT (SELECT DISTINCT x FROM {0} WHERE i = 1) FROM (VALUES 1, 2) u(i) ORDER BY i",
        )
    ),
    *(
        f"SELECT map_keys({measure}) FROM (VALUES -0e0) t(x)"
        for measure in ("histogram(x)", "map_agg(x, 1)")
    ),
    *(
        f"SELECT {name}(k, v ORDER BY {order}){more} FROM"
        " (VALUES ('a', 1, 2), ('a', 2, NULL), ('a', 3, 1), ('b', 4, 4), (NULL, 5, 5)) t(k, v, n)"
        for name in ("map_agg", "multimap_agg")
        for order in ("v", "v DESC", "n", "n NULLS FIRST", "(v % 2), n DESC")
        for more in ("", " FILTER (WHERE v <> 3)")
    ),
    *(
        f"SELECT {value}"
        for value in (
            *("-(2147483648)", "-2147483648", "-((2147483648))", "-(-2147483648)", "- -2147483648"),
            *("+2147483648", "-+2147483648", "1 - (2)", "1 - -2", "-9223372036854775808", "-.5"),
            *("BIGINT '1'", "DOUBLE '1.5'", "VARCHAR 'a'", "BOOLEAN 't'", "INTEGER 'x'"),
            *("-0e0", "-(0e0)", "-.0e0", "- -0e0", "1 / -0.0E1", "-0.0", "ROW(-0e0)", "-(1.)"),
            *(r"U&'\+01F600 \00e9\\'", "U&'a#0027##' UESCAPE '#'", r"U&'\+110000'", r"U&'\00g'"),
            *("1 IN ((SELECT 1 WHERE false))", "1 NOT IN (((SELECT 2)))", "1 IN ((1))"),
            *("1 IN ((SELECT * FROM (VALUES 1, 2)))", "1 IN ((SELECT 2) UNION (SELECT 1))"),
            *("(1, 2) IN ((1, 2))", "1 WHERE 1 IS DISTINCT FROM 2", "count(*) WHERE false"),
            *("1 IS DISTINCT FROM 2 WHERE true", "max(1) HAVING true", "1 GROUP BY 1"),
            *("1 WHERE false UNION ALL SELECT 2 WHERE true", "1 WHERE EXISTS (SELECT 1)"),
            "k FROM (VALUES 1, 2) t(k) WHERE ROW(k, 7) IN (SELECT 1, 7)",
        )
    ),
    *(f"SELECT x FROM (VALUES 2, 1, 3) t(x) ORDER BY {key}, -x" for key in ("+1", "(1)", "-(-1)")),
    *(
        f"SELECT x FROM (VALUES {rows}) t(x) ORDER BY x"
        for rows in ("-1, +2", "NULL, 1", "ROW(1), ROW(2)", "(ROW(1))", "ARRAY[1]", "abs(-1), 2")
    ),
    "SELECT y FROM (VALUES ROW(1, 2), (3, 4), (ROW(5, 6))) t(x, y) ORDER BY x",
    *("VALUES -1", "VALUES ROW(ROW(1, 2))", "VALUES DATE '2027-01-05'"),
]
