snapshots:
  - name: account_history
    relation: source('shop', 'accounts')
    config:
      unique_key: account_id
      strategy: timestamp
      updated_at: updated_at
