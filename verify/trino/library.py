"""Usage: library.py PORT [SEED [EACH]] > FILE

As record.py, for the functions of JSON, characters, bits and collections, and further aggregates.
"""

import sys

from cases import POOLS, calls, filled, pool, texts
from record import record

VALUES = (
    '1|-7|2.5|1e2|3000000000|"12"|" 1.5"|"true"|"é😀"|true|null|[]|{}|[1,null,"3",2.5]'
    '|{"b":"x","A":1,"c":[1]}|{"2":1,"10":null}|[{"a":1},{"a":2,"b":"y"}]|[1,"x"]|[[1],[]]'
)
POOLS["value"] = pool("JSON", VALUES, "JSON '{}'")
POOLS["list"] = texts('[1,2.0,"a",true,null]|[[3],{"z":1,"a":1.50},3]|[1,|[]|{"a":1}|1||[1] 2')
POOLS["shape"] = [
    *("ARRAY(JSON)", "ARRAY(BIGINT)", "ARRAY(VARCHAR)", "ARRAY(ARRAY(DOUBLE))", "JSON"),
    *("MAP(VARCHAR, JSON)", "MAP(INTEGER, BOOLEAN)", "ROW(a INTEGER, b VARCHAR)"),
    *("ARRAY(ROW(a DECIMAL(5,1), b JSON))", "ARRAY(MAP(VARCHAR, VARCHAR))"),
]
POOLS["whole"] = POOLS["int"] + POOLS["long"]
POOLS["bits"] = pool("INTEGER", "0|1|2|16|31|32|36|63|64|65")
POOLS["name"] = texts("Robert|Ashcraft|Tymczak|Pfister|o'Hara 2|79927398713|18|12||hw|Ünal")
POOLS["printf"] = texts("%s|%5s!|%d|%,d|%05d|%.2f|%,10.3f|%e|%x|%b|%tF|%%|%2$s|%q")
POOLS["any"] = POOLS["number"] + POOLS["part"] + POOLS["date"][:2] + ["true"]
POOLS["size"] = texts("1B|2.3MB|1kB|1.5YB|5|5 kB|kB|1KB|.5GB|1.2.3B|0.9B")
POOLS["large"] = pool("BIGINT", "999|1000|1005|12345|999999|(-123456789)|9e18|1234.5|0.5e0")

EXPRESSIONS = [
    *calls("json_extract json_size", "{json}, {path}"),
    *calls("json_parse is_json_scalar json_array_length", "{json}"),
    *calls("json_parse is_json_scalar json_array_length", "{list}"),
    *calls("json_format is_json_scalar json_array_length", "{value}"),
    *("json_array_get({list}, {small})", "json_array_contains({list}, {small})"),
    *(f"json_array_contains({{list}}, {value})" for value in ("2.0", "'a'", "true")),
    *(
        "json_extract_scalar({value}, '$[1]')",
        "{value} = JSON '1'",
        "JSON '1' = '1'",
        "try(json_parse({json}))",
    ),
    *("CAST({value} AS {type})", "TRY_CAST({value} AS {type})", "CAST({value} AS {shape})"),
    *("TRY_CAST({value} AS {shape})", "CAST({any} AS JSON)", "TRY_CAST({text} AS JSON)"),
    *("CAST({ints} AS JSON)", "CAST(MAP(ARRAY[9, 10], ARRAY[{value}, NULL]) AS JSON)"),
    *("CAST(ROW({small}, {part}) AS JSON)", "CAST(CAST(ROW({small}) AS ROW(a JSON)) AS JSON)"),
    *("CAST(ARRAY[{spelled}] AS ARRAY({type}))", "TRY_CAST(ROW({double}) AS ROW(a {type}))"),
    *("try({int} {plus} {int})", "try(CAST({spelled} AS {type}))", "try(({ints})[{small}])"),
    *("typeof({number})", "typeof(MAP(ARRAY[1], ARRAY[{decimal}]))"),
    *calls("bitwise_and bitwise_or bitwise_xor", "{whole}, {whole}"),
    *calls("bitwise_left_shift bitwise_right_shift bit_count to_base", "{whole}, {bits}"),
    *("bitwise_right_shift_arithmetic({whole}, {bits})", "bitwise_not({whole})"),
    *("from_base({spelled}, {bits})", "atan2({double}, {number})"),
    *calls("sinh cosh tanh", "{double}"),
    "width_bucket({number}, {small}, {decimal}, {small})",
    "width_bucket({number}, ARRAY[-2.5, 0, 0, 7])",
    *calls("wilson_interval_lower wilson_interval_upper", "{small}, {int}, 1.96"),
    *("chr({whole})", "chr(128512)", "codepoint('😀')", "codepoint('ab')"),
    *calls("hamming_distance levenshtein_distance", "{text}, {text}"),
    *calls("soundex luhn_check", "{name}"),
    *("normalize({text})", "normalize({text}, NFKD)", "translate({text}, 'a😀ßa,', {part})"),
    *("strpos({text}, {part}, {small})", "strpos('aaaa', 'aa', {small})"),
    *("strpos({text}, '', {small})", "replace({text}, '', {part})"),
    *("split_part({text}, '', {small})", "format({printf}, {any})", "format('%s', {any})"),
    *("format('%tF %<tT %s', {time}, {value})", "format_number({large})"),
    *("format_number({number})", "parse_data_size({size})"),
    *calls("regexp_count regexp_position regexp_extract_all regexp_split", "{text}, {pattern}"),
    "regexp_position({text}, {pattern}, {small}, 2)",
    "regexp_extract_all({text}, '(a)(z)?', {small})",
    r"regexp_replace({text}, '(\w)(\w*)', x -> upper(x[1]) || lower(x[2]))",
    "regexp_replace({text}, '(a)(b)?', x -> '<' || x[2])",
    *calls("trim_array ngrams combinations repeat", "{ints}, {small}"),
    *("combinations(sequence(1, 5), {small})", "contains_sequence({ints}, {ints})"),
    *calls("array_min array_max array_sort array_distinct", "ARRAY[{double}, nan(), {double}]"),
    *("CAST({any} AS VARCHAR(4))", "CAST({text} AS VARCHAR(7))", "concat_ws({part}, {words})"),
    *("CAST(ROW({small}, NULL) AS ROW(a VARCHAR, b ARRAY(DATE)))", "json_size('[1,[2]]', '$[01]')"),
    *("CAST(ARRAY[] AS ARRAY(ROW(a INTEGER)))", "CAST({value} AS REAL)"),
    *("array_histogram({ints})", "multimap_from_entries(zip({ints}, {words}))"),
    *("split_to_multimap('b=1&a=2&b=', '&', '=')", "array_join(ARRAY[{double}], ',', '?')"),
    "array_sort({ints}, (a, b) -> if(a < b, 1, if(a > b, -1, 0)))",
    "map_zip_with(MAP({ints}, {ints}), MAP(ARRAY[1, 9], ARRAY['x', 'y']), (k, a, b) -> ROW(k + a, b))",
]

POINTS = """(VALUES (1, 1, 2.5e0, 'a'), (1, 2, 4e0, 'b'), (1, 7, 3e0, 'a'), (1, 12, -9e0, NULL),
(1, NULL, 1e0, 'a'), (2, 5, nan(), 'd'), (2, 6, 1e0, 'd'), (2, -3, 2e0, 'd'), (3, 4, NULL, 'e'),
(4, 3, 1e0, 'f'), (4, 3, 2e0, 'f'), (4, 3, 4e0, 'f'), (5, NULL, NULL, NULL)) t(k, i, d, s)"""
MEASURES = [
    *(
        f"round({call}, 9) + 0"
        for call in (
            *calls("corr covar_pop covar_samp regr_slope regr_intercept", "d, i"),
            *calls("skewness kurtosis geometric_mean", "i"),
            *(
                "covar_samp(i + 1700000000, k + i)",
                "corr(i * 0.1, i % 2)",
                "geometric_mean(k * 1.5)",
            ),
            *("skewness(d)", "corr(i, d) FILTER (WHERE i < 9)"),
        )
    ),
    *calls("histogram bitwise_and_agg bitwise_or_agg", "i"),
    *calls("min max", "d, 2"),
    *calls("min_by max_by", "s, i, 3"),
    *("approx_percentile(i * 0.1, 1)", "count()", "count(trim(s))"),
    "listagg(s, ',' ON OVERFLOW ERROR) WITHIN GROUP (ORDER BY s)",
    *("max(DISTINCT s, 5)", "histogram(s) FILTER (WHERE i > 1)", "approx_distinct(s, 0.01)"),
    *("approx_most_frequent(2, s, 100)", "multimap_agg(s, k)"),
    *("approx_percentile(i, ARRAY[0, 1])", "map_union(MAP(ARRAY[coalesce(i, 0)], ARRAY[s]))"),
    "ROW(histogram(s), count(DISTINCT i), max(i, 1), round(covar_pop(i, k), 9) + 0)",
]
ORDERS = """WITH o (id, items) AS (VALUES (1, CAST(ARRAY[('a', 2), ('b', 3)] AS
ARRAY(ROW(sku VARCHAR, n INTEGER)))), (2, NULL)), p AS (SELECT id, items[1] AS r FROM o)"""
QUERIES = [
    *(
        f"{ORDERS} SELECT {rest} ORDER BY 1"
        for rest in (
            *("sku FROM o, UNNEST(items)", "u.n FROM o LEFT JOIN UNNEST(o.items) u ON true"),
            "e FROM (SELECT * FROM o, UNNEST(items) WITH ORDINALITY) t(a, b, c, d, e)",
            "c FROM (SELECT * FROM UNNEST(ARRAY[1]), UNNEST(MAP(ARRAY[2], ARRAY[3]))) t(a, b, c)",
            *("n FROM (SELECT p.r.* FROM p)", "sku FROM (SELECT id, (items[2]).* FROM o)"),
            "b FROM (SELECT ROW(id, 7).*, p.* FROM p) t(a, b, c, d)",
            "n FROM (SELECT max_by(r, -id).* FROM p)",
        )
    ),
    *(f"SELECT {measure} FROM {POINTS} GROUP BY k ORDER BY k" for measure in MEASURES),
    *(f"SELECT {measure} FROM {POINTS} WHERE k > 9" for measure in MEASURES),
    *(
        f"SELECT {value} FROM {POINTS} ORDER BY k, d"
        for value in (
            "round(covar_pop(i, d) OVER (PARTITION BY k ORDER BY d ROWS 1 PRECEDING), 9) + 0",
            *("bitwise_or_agg(i) OVER (ORDER BY k, d)", "try(12 / (i - 3))"),
            "transform(ARRAY[i, 3], x -> try(k / (x - 3)))",
            "transform(ARRAY[ARRAY[s, '1']], x -> TRY_CAST(x AS ARRAY(INTEGER)))",
        )
    ),
    f"SELECT sum(try(12 / (i - 3))) FROM {POINTS} WHERE try(1 / (k - 1)) IS NOT NULL",
    """SELECT json_extract_scalar(e, '$.a') FROM (VALUES '{"l":[{"a":1},{"a":"x"}]}') t(j)"""
    " CROSS JOIN UNNEST(CAST(json_extract(j, '$.l') AS ARRAY(JSON))) u(e) ORDER BY 1",
]


def main(port: int, seed: int = 1, each: int = 24) -> None:
    record(port, [*filled(EXPRESSIONS, seed, each), *QUERIES])


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
