"""Runs jobs side by side, each as soon as those that it needs have passed.

A job that goes by the clock has cores to itself. The others share whichever cores are left, and are moved as
that changes.
"""

import os
import subprocess
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

# So much of a job's output is repeated at the end: its runner's closing lines, or why it failed.
CLOSING_LINES = 12
FAILING_LINES = 60


@dataclass(frozen=True)
class Job:
    name: str
    command: str
    needs: tuple[str, ...] = ()
    # How many it has to itself, or all of a smaller machine. With none, it shares.
    cores: int = 0
    nice: int = 0
    # Whether it has a network namespace of its own, with only loopback.
    is_offline: bool = False


@dataclass
class Run:
    job: Job
    process: subprocess.Popen[bytes]
    own_cores: set[int]
    began: float


def with_needs(jobs: list[Job], names: Iterable[str]) -> list[Job]:
    """The named jobs and all that they need, in the order of `jobs`."""
    by_name, wanted = {job.name: job for job in jobs}, list(names)
    for name in wanted:
        if name not in by_name:
            raise SystemExit(f"ci: no job is called {name}. There are: {' '.join(by_name)}")
        wanted.extend(need for need in by_name[name].needs if need not in wanted)
    return [job for job in jobs if job.name in wanted]


def threads_under(roots: Iterable[int]) -> list[int]:
    """The threads of these processes and of their descendants."""
    children: dict[int, list[int]] = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            parent = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1]
            children.setdefault(int(parent), []).append(int(pid))
    family, threads = list(roots), list[int]()
    for member in family:
        family.extend(children.pop(member, []))
        with suppress(OSError):
            threads.extend(map(int, os.listdir(f"/proc/{member}/task")))
    return threads


def confine(roots: Iterable[int], cores: set[int]) -> None:
    for thread in threads_under(roots):
        with suppress(ProcessLookupError, FileNotFoundError, PermissionError):
            # The linker counts its cores twice, and crashes if it has more the second time.
            if Path(f"/proc/{thread}/exe").readlink().name != "rust-lld":
                os.sched_setaffinity(thread, cores)


class Scheduler:
    def __init__(self, jobs: list[Job], logs: Path) -> None:
        self.jobs, self.logs = jobs, logs
        self.cores = os.sched_getaffinity(0)
        self.began = time.monotonic()
        self.waiting = list(jobs)
        self.running: list[Run] = []
        self.passed: set[str] = set()
        self.outcomes: dict[str, str] = {}

    def run(self) -> bool:
        """Returns whether all passed. A failure stops only the jobs that need that one."""
        self.logs.mkdir(parents=True, exist_ok=True)
        self.start_what_can()
        while self.running:
            time.sleep(0.5)
            for run in [run for run in self.running if run.process.poll() is not None]:
                self.finish(run)
            self.start_what_can()
        self.report()
        return len(self.passed) == len(self.jobs)

    def free_cores(self) -> set[int]:
        return self.cores.difference(*(run.own_cores for run in self.running))

    def start_what_can(self) -> None:
        ready = [job for job in self.waiting if self.passed.issuperset(job.needs)]
        for job in ready:
            if not job.cores and self.free_cores():
                self.start(job, set())
        sharers = [run.process.pid for run in self.running if not run.job.cores]
        kept_for_sharers = max(1, len(self.cores) // 4) if sharers else 0
        for job in [job for job in ready if job.cores]:
            wanted, free = min(job.cores, len(self.cores)), sorted(self.free_cores())
            # Later ones wait too, or they would keep this one out.
            if wanted > len(free) - kept_for_sharers:
                break
            self.start(job, set(free[:wanted]))
        # This is repeated, so a process that was born while its parent was moved follows soon.
        confine(sharers, self.free_cores())

    def start(self, job: Job, own_cores: set[int]) -> None:
        cores = ",".join(map(str, sorted(own_cores or self.free_cores())))
        command = ["taskset", "--cpu-list", cores, "nice", "-n", str(job.nice)]
        if job.is_offline:
            command += ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else [])]
            command += ["sh", "-ec", 'ip link set lo up; exec "$@"', "sh"]
        command += ["bash", "-euo", "pipefail", "-c", job.command]
        with self.log(job).open("wb") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.waiting.remove(job)
        self.running.append(Run(job, process, own_cores, self.now()))
        print(f"ci: {self.now():.0f}s: began {job.name}" + (f" on cores {cores}" if own_cores else ""))

    def finish(self, run: Run) -> None:
        self.running.remove(run)
        name, has_passed = run.job.name, run.process.returncode == 0
        if has_passed:
            self.passed.add(name)
        word = "passed" if has_passed else "FAILED"
        self.outcomes[name] = f"{word}, from {run.began:.0f}s to {self.now():.0f}s"
        print(*self.output(run.job), f"ci: {name} {self.outcomes[name]}", sep="\n")

    def report(self) -> None:
        ran = [job for job in self.jobs if job.name in self.outcomes]
        closing = [(job, CLOSING_LINES) for job in reversed(ran) if job.cores and job.name in self.passed]
        for job, lines in closing + [(job, FAILING_LINES) for job in ran if job.name not in self.passed]:
            print(f"\nci: the end of {self.log(job)}:", *self.output(job)[-lines:], sep="\n")
        print()
        for job in self.jobs:
            print(f"ci: {job.name:20} {self.outcomes.get(job.name, 'NOT RUN')}")
        print(f"ci: {len(self.passed)} passed, {len(self.jobs) - len(self.passed)} failed")

    def now(self) -> float:
        return time.monotonic() - self.began

    def log(self, job: Job) -> Path:
        return self.logs / f"{job.name}.log"

    def output(self, job: Job) -> list[str]:
        return self.log(job).read_text(errors="replace").splitlines()
