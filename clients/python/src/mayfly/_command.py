"""Calls the `mayfly` command."""

import json
import logging
import subprocess
import tempfile
import warnings
from collections.abc import Sequence
from typing import Any

_LOG = logging.getLogger("mayfly")


class MayflyError(Exception):
    """Something was refused or could not be done. The message names the cause."""


def call(words: Sequence[str], text: str = "") -> Any:
    """Runs a command line that has `--json`, with `text` as its input, and returns its report.

    A job that has failed is still reported. Progress and notices go to the log as they come.
    """
    # With files for two of its three streams, the command never blocks on a pipe.
    with tempfile.TemporaryFile() as source, tempfile.TemporaryFile() as report:
        source.write(text.encode())
        source.seek(0)
        try:
            process = subprocess.Popen(
                words, stdin=source, stdout=report, stderr=subprocess.PIPE, encoding="utf-8"
            )
        except OSError as error:
            raise MayflyError(
                f"cannot run {words[0]}: {error.strerror}; put Mayfly's `mayfly` script on the"
                " PATH, or name it with Cluster(command=...)"
            ) from error
        last = ""
        with process:
            assert process.stderr is not None
            try:
                for last in process.stderr:
                    _LOG.info("%s", last.rstrip())
                    if last.startswith("warning: "):
                        warnings.warn(last.removeprefix("warning: ").rstrip(), stacklevel=2)
            except BaseException:
                # A submit that is ended this way frees its output path and its key.
                process.terminate()
                raise
        report.seek(0)
        reported = report.read()
    if reported and process.returncode in (0, 1):
        return json.loads(reported)
    if process.returncode in (1, 2) and last:
        raise MayflyError(last.strip().removeprefix("mayfly: "))
    raise MayflyError(f"{words[0]} ended with status {process.returncode}, and gave no result")
