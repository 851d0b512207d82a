name: shop
profile: shop

flags:
  send_anonymous_usage_stats: false
  require_certificate_validation: true

models:
  # One commit, so readers never miss a table. dbt's default is two renames.
  # It needs macros/mayfly.sql.
  +on_table_exists: replace
  +persist_docs: { relation: true, columns: true }

seeds:
  shop:
    plans:
      +column_types: { rate: "decimal(4, 2)" }
