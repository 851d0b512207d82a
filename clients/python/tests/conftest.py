"""One local cluster of real processes, run from this checkout's last build."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import mayfly

CHECKOUT = Path(__file__).parents[3]


@pytest.fixture(scope="session")
def home(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """The folder that holds the cluster's `.mayfly`."""
    folder = tmp_path_factory.mktemp("with space")
    os.environ["MAYFLY_SKIP_BUILD"] = "1"
    os.environ["PATH"] = f"{CHECKOUT}{os.pathsep}{os.environ['PATH']}"
    subprocess.run(["mayfly", "up", "--schedulers=1", "--workers=2"], cwd=folder, check=True)
    yield folder
    subprocess.run(["mayfly", "down"], cwd=folder, check=True)


@pytest.fixture
def cluster(home: Path) -> mayfly.Cluster:
    return mayfly.Cluster(home / ".mayfly")
