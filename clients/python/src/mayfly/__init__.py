"""Runs Mayfly jobs, and reads their results as Arrow tables. The `mayfly` command does the work."""

from mayfly._cluster import Cluster, Commit, Job, JobError, JobOptions, Value
from mayfly._command import MayflyError

__all__ = ["Cluster", "Commit", "Job", "JobError", "JobOptions", "MayflyError", "Value"]
