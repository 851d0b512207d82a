import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import CHECKOUT


@pytest.mark.parametrize(
    "source", ["{}/clients/python", "git+file://{}#subdirectory=clients/python"]
)
def test_pip_installs_it_with_the_commands_version(tmp_path: Path, home: Path, source: str) -> None:
    # Pip builds inside the folder that it is given, so it gets a copy.
    copy, site = tmp_path / "copy", tmp_path / "site"
    shutil.copytree(
        CHECKOUT / "clients/python",
        copy / "clients/python",
        ignore=shutil.ignore_patterns("target"),
    )
    git = ["git", "-C", copy, "-c", "user.name=test", "-c", "user.email=test@example.com"]
    for step in (["init"], ["add", "."], ["commit", "-m", "Add the package"]):
        subprocess.run([*git, *step], check=True)
    offline = ["--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir"]
    pip = [sys.executable, "-m", "pip", "install", *offline, "--target", site, source.format(copy)]
    subprocess.run(pip, check=True)

    check = "import importlib.metadata as m, mayfly._tables; print(m.version('mayfly-client'))"
    installed = subprocess.check_output([sys.executable, "-c", check], cwd=site, text=True)
    assert subprocess.check_output(["mayfly", "--version"], text=True) == f"Mayfly {installed}"
    assert (site / "mayfly/py.typed").exists()
