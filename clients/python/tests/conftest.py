import json
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest

import grano


def _run_cluster(*options: str) -> Iterator[dict[str, str]]:
    command = [sys.executable, str(Path(__file__).parents[2] / "cluster.py"), *options]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as cluster:
        assert cluster.stdout is not None
        yield {name: str(value) for name, value in json.loads(cluster.stdout.readline()).items()}


@pytest.fixture(scope="session")
def site() -> Iterator[dict[str, str]]:
    yield from _run_cluster()


@pytest.fixture
def own_site() -> Iterator[dict[str, str]]:
    yield from _run_cluster()


@pytest.fixture
def relayed_site() -> Iterator[dict[str, str]]:
    yield from _run_cluster("--relays")


@pytest.fixture
async def me() -> AsyncIterator[grano.Client]:
    async with grano.connect() as client:
        yield client
