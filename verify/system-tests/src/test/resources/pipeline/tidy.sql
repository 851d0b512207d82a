ALTER TABLE customers EXECUTE optimize;
ALTER TABLE week_by_tier EXECUTE optimize;
ALTER TABLE week_total EXECUTE optimize;
ALTER TABLE customers EXECUTE expire_snapshots(retention_threshold => '0s');
ALTER TABLE week_total EXECUTE expire_snapshots(retention_threshold => '0s');
ALTER TABLE events EXECUTE expire_snapshots(retention_threshold => '0s', retain_last => 2);
