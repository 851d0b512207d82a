package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.Collections;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The syntax of arrays, maps and rows, the edges that Trino's manual defines, and the refusals. */
final class NestedSqlTest {
  private static final String TABLE =
      """
      CREATE EXTERNAL TABLE t (id INT, tags ARRAY(VARCHAR), device struct<os:string, screen:struct<w:int>>,
        items ROW(sku VARCHAR, n INT)[], attrs MAP(VARCHAR, INT), props VARCHAR) LOCATION 't/';
      """;
  private static final String ROWS =
      """
      {"id":1,"tags":["vip","eu"],"device":{"OS":"ios","screen":{"w":9}},"items":[{"sku":"b","n":2},{"sku":"a","n":10}],"attrs":{"y":2,"x":1},"props":{"l":[1,2]}}
      {"id":2,"tags":["vip_trial",null],"device":{"os":"web","other":1},"items":[],"attrs":{"x":1,"y":2},"props":{"l":null}}
      {"id":3}
      """;

  private static JobOutput run(String query, long seed) throws IOException {
    return new JobTester()
        .put("t/a.jsonl", ROWS)
        .withFaults(seed)
        .run(new Output(Sql.compile(TABLE + query), "csv"));
  }

  /** Each answer is its sorted lines of CSV, without their quotes. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT device.os, t.device.screen.w, (device).OS b, device[1] FROM t => ,,, ios,9,ios,ios web,,web,web
          SELECT os FROM (SELECT device.os FROM t) WHERE os > 'j' => web
          SELECT device.os, count(*) FROM t GROUP BY t.Device.OS HAVING device.os < 'j' ORDER BY device.os => ios,1
          SELECT items[2].n, attrs['y'], tags[id], tags[CAST(id AS INT) + 1] FROM t WHERE id = 1 => 10,2,vip,eu
          SELECT element_at(items, -1).sku, element_at(tags, 3), element_at(attrs, 'z') FROM t WHERE id = 1 => a,,
          SELECT device, attrs FROM t WHERE id = 1 => {os:ios,screen:{w:9}},{y:2,x:1}
          SELECT count(DISTINCT attrs), count(DISTINCT (id / 2, attrs['x'])) FROM t => 1,3
          SELECT id, contains(tags, 'vip'), cardinality(tags), length(items) FROM t => 1,true,2,2 2,,2,0 3,,,
          SELECT device->>'os', device->'screen'->>'w', items->>'$[1].n', json_array_length(tags) FROM t WHERE id = 1 => ios,9,10,2
          SELECT e.key, e.value FROM t, json_each(attrs) e WHERE id = 1 => x,1 y,2
          SELECT CAST(props->'l' AS ARRAY(BIGINT)), props::ROW(l INT[]) FROM t => , ,{l:null} [1,2],{l:[1,2]}
          SELECT CAST(items AS JSON)->>'$[0].sku', json_format(tags::JSON) FROM t WHERE id = 1 => b,[vip,eu]
          SELECT TRY_CAST(json_parse('[1,"x"]') AS ARRAY(INT)), CAST(ROW(1, '2') AS ROW(a DOUBLE, "b c" INT)) => ,{a:1.0,b c:2}
          SELECT ARRAY[1, NULL] = ARRAY[1, NULL], ARRAY[1, NULL] = ARRAY[2, NULL], ARRAY[NULL] <> ARRAY[1, 2] => ,false,true
          SELECT (1, NULL) IS NOT DISTINCT FROM (1, NULL), (1, NULL) < (2, 0), ARRAY[9] < ARRAY[10] => true,true,true
          SELECT id, (id, device.os) IN ((1, 'ios'), (3, 'x')) FROM t => 1,true 2,false 3,
          SELECT id, tags IN (SELECT tags FROM t WHERE id < 3), tags NOT IN (SELECT ARRAY['x', NULL] FROM t) FROM t => 1,true,true 2,,true 3,,
          SELECT a.id, b.id j FROM t a JOIN t b USING (tags) => 1,1
          SELECT count(*) FROM (SELECT tags FROM t INTERSECT SELECT tags FROM t) => 3
          SELECT coalesce(items, ARRAY[]), coalesce(attrs, MAP()), ARRAY[1, 2.5, NULL] FROM t WHERE id = 3 => [],{},[1.0,2.5,null]
          SELECT * FROM (VALUES (ARRAY[ROW(1, NULL)]), (ARRAY[ROW(NULL, 2.5)]), (ARRAY[])) => [] [{field0:1,field1:null}] [{field0:null,field1:2.5}]
          SELECT id, sku, n, i FROM t LEFT JOIN UNNEST(items) WITH ORDINALITY u (sku, n, i) ON TRUE => 1,a,10,2 1,b,2,1 2,,, 3,,,
          SELECT item.sku FROM t CROSS JOIN UNNEST(items) AS u (item) => a b
          SELECT u.* FROM t, UNNEST(attrs, ARRAY[7, 8, 9]) u (k, v, n) WHERE id = 1 => ,,9 x,1,8 y,2,7
          SELECT b FROM UNNEST(CAST(NULL AS ARRAY(INTEGER)), ARRAY[7, 8]) u (a, b) => 7 8
          SELECT id, (SELECT sum(n) FROM UNNEST(items) u (s, n) WHERE n > id) FROM t => 1,12 2, 3,
          SELECT d FROM UNNEST(sequence(DATE '2027-01-31', DATE '2027-02-01')) u (d) => 2027-01-31 2027-02-01
          SELECT array_agg(device.os ORDER BY id DESC), array_agg(id) FILTER (WHERE id > 5) FROM t => [null,web,ios],
          SELECT array_agg(DISTINCT attrs['x'] ORDER BY attrs['x'] DESC), map_agg(device.os, id) FROM t => [1,null],{ios:1,web:2}
          SELECT count(DISTINCT m), count(DISTINCT z), approx_distinct(m), min(z) FROM (VALUES (MAP(ARRAY[2, 1], ARRAY[4, 3]), ARRAY[0e0 * -1, 5]), (MAP(ARRAY[1, 2], ARRAY[3, 4]), ARRAY[0e0, 5]), (NULL, ARRAY[0e0, 1])) v(m, z) => 1,2,1,[0.0,1.0]
          SELECT map(array_agg(id), array_agg(-id)), count(DISTINCT tags) FROM t => {1:-1,2:-2,3:-3},2
          SELECT array_agg(id) OVER (ORDER BY id ROWS 1 PRECEDING), lag(attrs) OVER (ORDER BY id)['y'] FROM t => [1,2],2 [1], [2,3],2
          SELECT max_by(items, -id)[1].n, min_by(id, tags), max((n, sku)) FROM t, UNNEST(items) u (sku, n) => 2,1,{field0:10,field1:a}
          SELECT split('a,,b', ','), split('a::b::c', '::', 2), split('', ','), split_to_map('b=1&a=&', '&', '=') => [a,,b],[a,b::c],[],{b:1,a:}
          SELECT array_join(ARRAY[1, NULL, 2], '-'), array_join(ARRAY['', NULL], '-', '?'), 0 || ARRAY[1] || ARRAY[2] => 1-2,-?,[0,1,2]
          SELECT map_values(array_distinct(ARRAY[m, m])[1]) FROM (SELECT map(ARRAY['b', 'a'], ARRAY[2, 1]) m) => [2,1]
          SELECT slice(a, -2, 5), array_sort(a), array_distinct(a), array_max(a), array_remove(a, 2) FROM (SELECT ARRAY[2, NULL, 1, 2] a) => [1,2],[1,2,2,null],[2,null,1],,[null,1]
          SELECT array_union(a, b), array_intersect(a, b), array_except(a, b), arrays_overlap(a, b) FROM (SELECT ARRAY[1, NULL, 1] a, ARRAY[NULL, 3] b) => [1,null,3],[null],[1],
          SELECT map_concat(attrs, MAP(ARRAY['x'], ARRAY[7])), map_from_entries(items), map_keys(attrs) FROM t WHERE id = 1 => {x:7,y:2},{b:2,a:10},[y,x]
          SELECT transform(items, id -> transform(tags, x -> id.n + t.id + length(x))) FROM t => [[6,5],[14,13]] []
          SELECT id, filter(tags, x -> x LIKE 'v%'), all_match(tags, x -> x <> ''), none_match(tags, x -> x = 'eu') FROM t => 1,[vip],true,false 2,[vip_trial],, 3,,,
          SELECT id, reduce(items, 0, (s, x) -> s + x.n * 0.5, s -> coalesce(s, 7)) FROM t => 1,6.0 2,0.0 3,
          SELECT map_filter(attrs, (k, v) -> v > id), transform_keys(attrs, (k, v) -> -v), transform_values(attrs, (k, v) -> k) FROM t WHERE id = 1 => {y:2},{-2:2,-1:1},{y:y,x:x}
          SELECT zip_with(tags, ARRAY[1], (a, b) -> a || b), transform(ARRAY[props], x -> x->>'$.l[1]') FROM t WHERE id = 1 => [vip1,null],[2]
          SELECT transform(array_agg(id), x -> x * 2) FROM t => [2,4,6]
          """)
  void answers(String query, String expected) throws IOException {
    assertThat(
            run(query, 1).sortedLines().stream()
                .map(line -> line.replace("\"", ""))
                .sorted()
                .collect(Collectors.joining(" "))
                .strip())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT device.model FROM t => There is no field model in ROW(os VARCHAR
          SELECT props.l FROM t => Expected a ROW but got VARCHAR
          SELECT tags[3] FROM t => An array of 2 elements has no index 3 (element_at takes any), at t/a.jsonl line 1
          SELECT element_at(tags, 0) FROM t => has the index 1, not 0
          SELECT attrs['z'] FROM t => A map has no key 'z'
          SELECT tags < tags FROM t => leaves the order of two arrays or rows open
          SELECT attrs < attrs FROM t => have no order
          SELECT MAP(ARRAY[1, id], ARRAY[1, 2]) FROM t => has the key '1' twice
          SELECT MAP(ARRAY[tags], ARRAY[1]) FROM t => A MAP whose keys are ARRAY(VARCHAR) is not supported
          SELECT upper(tags) FROM t => Expected VARCHAR but got ARRAY(VARCHAR)
          SELECT tags = items FROM t => Cannot mix
          SELECT items[1] = CAST(NULL AS ROW(n VARCHAR, sku INT)) FROM t => whose fields have other names
          SELECT ARRAY[props->'l'] FROM t => give JSON, which an array, a map or a row cannot hold
          SELECT CAST(props AS JSON) FROM t => json_parse
          SELECT CAST(tags AS ARRAY(VARCHAR(2))) FROM t => with a size is not supported
          SELECT tags.* FROM t => Only a table or a ROW can have .*
          SELECT 1 FROM t, UNNEST(attrs) u (k) => It has 2 columns, but 1 are named
          SELECT 1 FROM t, UNNEST(props) u (k) => for JSON text, use json_each
          SELECT 1 FROM t LEFT JOIN UNNEST(tags) u (k) ON k = 'a' => UNNEST other than after a comma
          SELECT transform(tags, x -> (SELECT 1)) FROM t => in a lambda is not supported
          SELECT transform(tags, (x, y) -> 1) FROM t => Expected a lambda of 1 parameters
          SELECT sequence(id, 20000) FROM t => more than 10,000 elements
          SELECT transform(sequence(id, 9000), x -> repeat('x', x)) FROM t => more than 16 MiB
          SELECT array_agg(repeat('x', x)) FROM UNNEST(sequence(1, 6000)) u (x) => ARRAY_AGG or a MAP_AGG makes a value of more than 16 MiB
          """)
  void refuses(String query, String problem) {
    assertThatThrownBy(() -> run(query, 1)).hasMessageContaining(problem);
  }

  @Test
  void aLongArrayResumesInItsMiddle() throws IOException {
    String query =
        "SELECT n - i FROM t, UNNEST(flatten(transform(sequence(0, 9), x -> sequence(x * 5000 + id,"
            + " x * 5000 + 5000)))) WITH ORDINALITY u (n, i) WHERE id = 1";
    int resumes = 0;
    for (int seed = 0; seed < 5; seed++) {
      JobOutput output = run(query, seed);
      assertThat(output.sortedLines()).isEqualTo(Collections.nCopies(50_000, "0"));
      resumes += output.files().size() > 1 ? output.faults().resumes() : 0;
    }
    assertThat(resumes).isPositive();
  }
}
