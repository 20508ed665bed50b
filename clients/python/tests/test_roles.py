import asyncio
import os
import subprocess

import pytest
from desk import Site

import grano


async def test_a_ticket_and_a_holder_can_both_narrow(me: grano.Client, own_site: Site) -> None:
    async def run(verb: str, *options: str) -> str:
        words = [os.environ["GRANO"], "-c", own_site["carolsFolder"], *verb.split(), "carol", "document", "r"]
        return (await asyncio.to_thread(subprocess.check_output, [*words, *options])).decode().strip()

    await run("object create")
    doc = me.open(await run("ticket mint"))
    await doc.append("hello")
    for viewer in [me.open(await run("ticket mint", "--role", "viewer")), grano.narrow(doc, "viewer")]:
        assert "hello" in await viewer.read()
        with pytest.raises(grano.Invalid, match="does not allow"):
            await viewer.append("mine")
    brief = grano.expires_in(doc, 0.2)
    assert isinstance(await grano.broken(brief), grano.Revoked)
    await doc.append("still")


async def test_a_hosted_object_has_the_roles_that_it_is_given(me: grano.Client) -> None:
    class Note:
        def lines(self) -> grano.Stream[str]:
            return me.stream(["one"])

        def erase(self) -> None:
            pass

    viewer = grano.narrow(me.host(Note(), roles={"viewer": ["lines"]}), "viewer")
    assert [line async for line in grano.items(viewer.lines())] == ["one"]
    with pytest.raises(grano.Invalid, match="does not allow"):
        await viewer.erase()
    with pytest.raises(grano.Invalid, match="no method"):
        me.host(Note(), roles={"viewer": ["liens"]})
    with pytest.raises(grano.Invalid, match="role's name"):
        grano.narrow(viewer, "two words")
