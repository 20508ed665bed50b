import os
import signal
import subprocess

import pytest
from desk import Desk, Site

import grano


class Bot:
    def name(self) -> str:
        return "bot"

    async def greet(self, other: grano.AnyRef) -> str:
        return f"Hello, {await other.name()}."


async def test_clients_hand_off_to_each_other_and_outlast_a_relay(relayed_site: Site) -> None:
    relays, desk = [relayed_site["firstRelay"], relayed_site["secondRelay"]], relayed_site["alice"]
    async with (
        grano.connect() as alice,
        grano.connect(relays=relays) as bob,
        grano.connect(relays=relays) as carol,
    ):
        await bob.open(desk, Desk).put("bob", bob.host(Bot()))
        await carol.open(desk, Desk).put("carol", carol.host(Bot()))
        bobs, carols = [await alice.open(desk).take(name) for name in ["bob", "carol"]]
        assert await bobs.greet(carols) == "Hello, bot."
        os.kill(int(relayed_site["firstRelaysPid"]), signal.SIGKILL)
        assert await carols.greet(bobs) == "Hello, bot."


async def test_it_starts_only_if_a_relay_takes_its_ticket(relayed_site: Site) -> None:
    revoked, folder = relayed_site["firstRelay"], relayed_site["firstRelaysFolder"]
    revoke(folder, revoked)
    with pytest.raises(grano.Refused, match="cannot attach to a relay"):
        await grano.connect(relays=[revoked])
    with pytest.raises(grano.Invalid, match="not a ticket"):
        await grano.connect(relays=["relay.ticket"])
    with pytest.raises(grano.Invalid, match="cannot attach to a relay"):
        await grano.connect(relays=[relayed_site["plan"]])
    async with grano.connect(relays=[revoked, relayed_site["secondRelay"]]):
        pass


def revoke(folder: str, ticket: str) -> None:
    subprocess.check_call([os.environ["GRANO"], "-c", folder, "ticket", "revoke", "ops", ticket])
