"""Runs SQL and jobs on Mayfly, and reads their results as Arrow tables.

A `Gateway` needs only a token. A `Cluster` calls the `mayfly` command.
"""

from mayfly._cluster import Cluster, Commit, Job, JobError, JobOptions
from mayfly._command import MayflyError
from mayfly._gateway import Gateway, StatementOptions
from mayfly._protocol import StatementError
from mayfly._values import Value

__all__ = [
    "Cluster",
    "Commit",
    "Gateway",
    "Job",
    "JobError",
    "JobOptions",
    "MayflyError",
    "StatementError",
    "StatementOptions",
    "Value",
]
