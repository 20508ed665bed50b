"""Runs the scheduler on stand-in commands."""

import io
import os
import tempfile
import unittest
from contextlib import redirect_stdout
from pathlib import Path

from scheduler import Job, Scheduler, with_needs

CORES = len(os.sched_getaffinity(0))


def wait_until(condition: str) -> str:
    return f"until {condition}; do ((SECONDS < 120)); sleep 0.1; done"


class Scheduling(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(self.folder)
        self.enterContext(redirect_stdout(io.StringIO()))

    def passes(self, *jobs: Job) -> bool:
        return Scheduler(list(jobs), self.folder).run()

    def test_a_failure_fails_the_run_and_stops_only_what_needs_it(self) -> None:
        build, test = Job("build", "false | true; true"), Job("test", "touch test", ("build",))
        self.assertFalse(self.passes(build, test, Job("lint", "touch lint", cores=1)))
        self.assertEqual((Path("test").exists(), Path("lint").exists()), (False, True))

    def test_a_job_that_can_never_start_fails_the_run(self) -> None:
        self.assertFalse(self.passes(Job("test", "true", ("misspelt",))))

    def test_a_job_that_wants_more_than_the_machine_has_it_alone(self) -> None:
        large = Job("large", f"[[ -e built && $(nproc) == {CORES} ]]", cores=CORES + 1)
        self.assertTrue(self.passes(large, Job("build", "sleep 1; touch built")))

    @unittest.skipIf(CORES < 2, "it needs two cores")
    def test_a_builds_children_leave_a_tests_cores_and_come_back(self) -> None:
        has = [wait_until(f"[[ $(nproc) == {count} ]]") for count in (CORES - 1, CORES)]
        long = Job("long", f"({has[0]}; touch moved; {has[1]}); true")
        test = Job("test", f"[[ $(nproc) == 1 ]]; {wait_until('[[ -e moved ]]')}", ("short",), cores=1)
        self.assertTrue(self.passes(long, Job("short", "true"), test))

    @unittest.skipIf(CORES < 2, "it needs two cores")
    def test_a_linker_is_not_moved(self) -> None:
        is_moved = wait_until(f"[[ $(nproc) == {CORES - 1} ]]")
        linker = f"./rust-lld -c 'touch began; {wait_until('[[ -e moved ]]')}; taskset -p $$ > after; true'"
        link = f"cp $BASH rust-lld; taskset -p $$ > before; {linker} & {is_moved}; touch moved; wait $!"
        short = Job("short", wait_until("[[ -e began ]]"))
        test = Job("test", wait_until("[[ -s after ]]"), ("short",), cores=1)
        self.assertTrue(self.passes(Job("link", link), short, test))
        before, after = (Path(name).read_text().split()[-1] for name in ("before", "after"))
        self.assertEqual(before, after)

    def test_an_offline_job_has_its_own_loopback(self) -> None:
        is_apart = f"[[ $(readlink /proc/self/ns/net) != '{os.readlink('/proc/self/ns/net')}' ]]"
        is_up = "[[ $(ip link show lo) == *,UP* ]]"
        self.assertTrue(self.passes(Job("test", f"{is_apart}; {is_up}", is_offline=True)))

    def test_a_named_job_brings_what_it_needs(self) -> None:
        jobs = [Job("a", ""), Job("b", "", ("a",)), Job("other", ""), Job("c", "", ("b",))]
        self.assertEqual([job.name for job in with_needs(jobs, ["c"])], ["a", "b", "c"])


if __name__ == "__main__":
    unittest.main()
