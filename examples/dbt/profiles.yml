shop:
  target: tls
  outputs:
    tls: &gateway
      type: trino
      method: ldap # dbt's name for a user and a password
      host: "{{ env_var('MAYFLY_HOST', '127.0.0.1') }}"
      port: "{{ env_var('MAYFLY_PORT') | as_number }}"
      user: dbt # the token alone says who the user is
      password: "{{ env_var('DBT_ENV_SECRET_MAYFLY_TOKEN') }}"
      cert: "{{ env_var('MAYFLY_CERTIFICATE', 'public.crt') }}"
      database: mayfly
      schema: shop
      timezone: UTC
      threads: 4
      # Ten take about a minute, in which a gateway can restart. The driver ignores `cert` if one of
      # these variables names another file, and would repeat its refusal for minutes before it says so.
      retries: >-
        {{ (10 if (env_var('REQUESTS_CA_BUNDLE', '') or env_var('CURL_CA_BUNDLE', ''))
        in ('', env_var('MAYFLY_CERTIFICATE', 'public.crt')) else 1) | as_number }}
    # For a cluster without TLS, to which the driver sends no password.
    loopback:
      <<: *gateway
      method: none
      host: 127.0.0.1
      retries: 10
      http_headers:
        Authorization: "Bearer {{ env_var('DBT_ENV_SECRET_MAYFLY_TOKEN') }}"
