package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The kinds of statement that dbt-trino sends. verify/examples/run has dbt itself send them. */
class DbtStatementsTest {
  private static TestCluster cluster;
  private static Analyst admin;
  private static Analyst ana;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(1).schedulers(1));
    ana = Analyst.untrusted(cluster, "ana");
    admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    admin.run("CREATE SCHEMA s AUTHORIZATION ana", "CREATE SCHEMA listed");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void listingsTellTheKindsApartAndKeepToTheUsersRights() throws Exception {
    admin.run(
        "CREATE TABLE listed.t (n integer COMMENT 'a number') COMMENT 'a table'",
        "CREATE VIEW listed.v AS SELECT n FROM listed.t",
        "CREATE MATERIALIZED VIEW listed.m COMMENT 'stored' AS SELECT n FROM listed.t",
        "CREATE MATERIALIZED VIEW listed.hidden AS SELECT n FROM listed.t",
        "GRANT SELECT ON listed.t TO ana",
        "GRANT SELECT ON listed.v TO ana",
        "GRANT SELECT ON listed.m TO ana");

    assertThat(ana.query("select * from system.metadata.materialized_views"))
        .containsExactly("mayfly|listed|m|stored|SELECT n FROM listed.t");
    assertThat(
            ana.query(
                """
                select t.table_catalog as database, t.table_schema as schema, table_type, m.name
                from "mayfly".INFORMATION_SCHEMA.tables t
                left join (select * from system.metadata.materialized_views
                           where catalog_name = 'mayfly' and schema_name = 'listed') m
                  on m.schema_name = t.table_schema and m.name = t.table_name
                where t.table_schema = 'listed' order by table_name
                """))
        .containsExactly(
            "mayfly|listed|BASE TABLE|m",
            "mayfly|listed|BASE TABLE|null",
            "mayfly|listed|VIEW|null");
    assertThat(
            ana.query(
                """
                with columns as (
                  select table_name, null as "owner", comment as "of_column"
                  from "mayfly".INFORMATION_SCHEMA.columns where table_schema in ('listed')),
                tables as (
                  select table_name, comment as "of_table" from system.metadata.table_comments
                  where schema_name != 'information_schema' and schema_name in ('listed'))
                select * from tables join columns using ("table_name") order by 1
                """))
        .containsExactly("m|stored|null|null", "t|a table|null|a number", "v|null|null|null");
  }

  @Test
  void dbtChangesNothingUntilItsMacrosHaveSaidThatTheyAreThere() throws Exception {
    ana.run("CREATE TABLE s.seed AS SELECT 1 AS n");
    Matcher announcement =
        Pattern.compile("adapter\\.execute\\('(.*)'\\)")
            .matcher(Files.readString(Path.of("../../examples/dbt/macros/mayfly.sql")));
    assertThat(announcement.find()).isTrue();
    String comment = "/* {\"app\": \"dbt\"} */\n";

    try (Connection connection = ana.connect("source", "dbt-trino-1.10.1");
        Statement dbt = connection.createStatement()) {
      for (String write :
          List.of(
              "drop table if exists s.seed",
              "delete from s.seed",
              "create or replace table s.seed (n integer)",
              "EXECUTE IMMEDIATE 'insert into s.seed values (?)' USING 2")) {
        assertThatThrownBy(() -> dbt.execute(comment + write))
            .hasMessageContaining("Copy this release's examples/dbt/macros/mayfly.sql");
      }
      assertThat(Analyst.rows(dbt.executeQuery(comment + "select * from s.seed")))
          .containsExactly("1");

      dbt.execute(comment + announcement.group(1));
      assertThat(dbt.executeUpdate(comment + "delete from s.seed")).isOne();
    }
  }

  @Test
  void aSchemaHasNoFunctionsToDrop() throws Exception {
    assertThat(ana.query("show functions from \"mayfly\".\"s\"")).isEmpty();
    assertThat(ana.failureOf("show functions").getMessage()).contains("is not supported");
  }

  @Test
  void aJobIsNotNamedAfterTheCommentThatStartsEveryStatement() throws Exception {
    ana.run("/* {\"app\": \"dbt\"} */\n  create table s.named (n integer)");

    assertThat(cluster.client().api().jobs())
        .extracting(JobStatus::name)
        .contains("create table s.named (n integer)");
  }

  @Test
  void aSeedIsChangedByEachIncrementalStrategyAndThenSwapped() throws Exception {
    ana.run(
        "create table \"mayfly\".\"s\".\"model\" (\"id\" INTEGER, \"day\" DATE)",
        "EXECUTE IMMEDIATE 'insert into s.model (\"id\", \"day\") values (?,?),(?,?)'"
            + " USING 1,DATE '2026-01-01',2,NULL",
        "create or replace view s.fresh security definer as select 2 as id, date '2026-01-02' as"
            + " day",
        "delete from s.model where (day) in (select day from s.fresh)",
        "delete from mayfly.s.model where exists"
            + " (select 1 from mayfly.s.fresh where mayfly.s.model.id = mayfly.s.fresh.id)",
        "insert into s.model (\"id\", \"day\") (select \"id\", \"day\" from s.fresh)",
        "create table s.model__tmp comment 'new' as (select * from s.model)",
        "alter table s.model rename to mayfly.s.model__backup",
        "alter table s.model__tmp rename to mayfly.s.model",
        "drop table if exists s.model__backup");

    assertThat(ana.query("select * from s.model order by id"))
        .containsExactly("1|2026-01-01", "2|2026-01-02");
  }

  @Test
  void aTableWithAContractIsReplacedWholeOrNotAtAll() throws Exception {
    String build =
        "create or replace table s.contracted (n bigint not null) comment 'kept' as"
            + " (select cast(n as integer) from (values %s) t (n))";
    ana.run(build.formatted("'1', '2'"));

    assertThat(ana.failureOf(build.formatted("'3', 'n/a'")).getMessage()).contains("n/a");
    assertThat(ana.failureOf(build.formatted("'3', null")).getMessage()).contains("NOT NULL");

    assertThat(ana.query("select n, typeof(n) from s.contracted order by n"))
        .containsExactly("1|bigint", "2|bigint");
    assertThat(ana.failureOf("insert into s.contracted values null").getMessage())
        .contains("NOT NULL");
  }

  @Test
  void aMaterializedViewTakesACommentInTheAdaptersSpelling() throws Exception {
    ana.run(
        "create materialized view s.described as select 1 as n",
        "comment on materialized_view s.described is 'told'");
    try {
      assertThat(
              ana.query(
                  "select comment from system.metadata.materialized_views where name ="
                      + " 'described'"))
          .containsExactly("told");
    } finally {
      ana.run("drop materialized view s.described");
    }
  }

  @Test
  void aSnapshotClosesTheOldRowAndAddsTheNew() throws Exception {
    String hash = "lower(to_hex(md5(to_utf8(concat(coalesce(cast(plan as varchar), ''), '|')))))";
    ana.run(
        """
        create table s.history as (
          select *, %s as id, nullif(current_timestamp, current_timestamp) as valid_to
          from (select 'basic' as plan) source_rows)
        """
            .formatted(hash),
        """
        merge into s.history as DEST
        using (select *, %s as id, current_timestamp as changed_at
               from (values ('basic', 'update'), ('team', 'insert')) t (plan, kind)) as SOURCE
        on (SOURCE.id = DEST.id)
        when matched and DEST.valid_to is null and SOURCE.kind in ('update', 'delete')
          then update set valid_to = SOURCE.changed_at
        when not matched and SOURCE.kind = 'insert'
          then insert ("plan", "id") values (SOURCE."plan", SOURCE."id")
        """
            .formatted(hash));

    assertThat(ana.query("select plan, valid_to is null from s.history order by plan"))
        .containsExactly("basic|false", "team|true");
  }
}
