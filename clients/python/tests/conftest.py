import contextlib
import json
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path

import pytest

import grano


@contextlib.contextmanager
def _cluster(*options: str) -> Iterator[tuple[dict[str, str], Callable[[str], None]]]:
    command = [sys.executable, str(Path(__file__).parents[2] / "cluster.py"), *options]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as cluster:
        orders, answers = cluster.stdin, cluster.stdout
        assert orders is not None and answers is not None

        def cause(fault: str) -> None:
            orders.write(f"{fault}\n".encode())
            orders.flush()
            assert answers.readline(), "the cluster has ended"

        yield {name: str(value) for name, value in json.loads(answers.readline()).items()}, cause


def _run_cluster(*options: str) -> Iterator[dict[str, str]]:
    with _cluster(*options) as (site, _):
        yield site


@pytest.fixture
def faulty_site() -> Iterator[tuple[dict[str, str], Callable[[str], None]]]:
    """The function does `kill`, `stop` or `move` to Carol's home, and returns once that is over."""
    with _cluster() as both:
        yield both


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
