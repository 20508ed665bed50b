import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from desk import Desk, Site

import grano


def run_grano(*words: str) -> str:
    """The event loop stands still meanwhile."""
    return subprocess.check_output([os.environ["GRANO"], *words], text=True)


async def test_it_follows_a_takeover(own_site: Site, me: grano.Client) -> None:
    with me.keep_open(own_site["plan"]) as plan:
        before = await plan.get()
        await before.append("Saved.")
        os.kill(int(own_site["carolsPid"]), signal.SIGKILL)
        assert isinstance(await grano.broken(before), grano.NotDelivered)
        with pytest.raises(grano.NotDelivered):
            await before.append("Lost.")
        assert await plan.get().read() == "Saved.\n"
    async with grano.connect() as newcomer:
        assert await newcomer.open(own_site["plan"]).read() == "Saved.\n"


async def test_a_client_that_has_slept_delivers_nothing_late(me: grano.Client, site: Site) -> None:
    class Bell:
        rings = 0

        def ring(self) -> None:
            Bell.rings += 1

    desk = await me.open(site["alice"], Desk)
    await desk.put("bell", me.host(Bell()))
    # The call waits in the client's socket until its sender has given up.
    assert "OutcomeUnknown" in run_grano("call", site["alice"], "ask_drawer", "bell", "ring")
    await grano.broken(desk)
    assert await me.keep_open(site["alice"], Desk).get().echo(2) == 2
    assert Bell.rings == 0


async def test_the_manuals_example_runs_and_a_kept_ticket_ends_with_its_revocation(
    me: grano.Client, site: Site, tmp_path: Path
) -> None:
    manual = (Path(__file__).parents[3] / "docs/clients.md").read_text()
    for name in ["plan", "bot"]:
        (tmp_path / f"{name}.ticket").write_text(site[name] + "\n")
    example = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)[0]
    assert (
        subprocess.check_output([sys.executable, "-c", example], cwd=tmp_path)
        == b"Reviewed: lines 1, words 3.\n"
    )

    with me.keep_open(site["plan"]) as plan:
        opened = await plan.get()
        run_grano("-c", site["carolsFolder"], "ticket", "revoke", "carol", site["plan"])
        assert isinstance(await grano.broken(opened), grano.Revoked)
        with pytest.raises(grano.Refused):
            await plan.get()
