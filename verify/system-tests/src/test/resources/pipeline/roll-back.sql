ALTER TABLE events EXECUTE rollback_to_snapshot($snapshot);
