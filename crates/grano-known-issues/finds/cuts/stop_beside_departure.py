#!/usr/bin/env python3
import asyncio, os, signal, time
from asyncio import to_thread
import rig

rig.with_client()
import grano


async def steps() -> bool:
    home, _, _, destination = rig.ring(4, rig.program("cut_app"))
    ticket, carols = home.make("dan", "diary", "d"), home.make("carol", "diary", "d")
    async with grano.connect() as alice, grano.connect() as bob:
        diary, sent, busy = await bob.open(ticket), 0, await alice.open(carols)
        await diary.lines()
        case = os.environ.get("CASE", "pause")
        call = grano.oneway(busy).later(20000) if case == "oneway" else busy.later(7000)
        if not rig.CONTROL:
            rig.spawn([home.command, "-c", home.folder, "tenant", "move", "carol", destination.address])
        await asyncio.sleep(float(os.environ.get("AT", 2)))
        if case == "pause":
            destination.process.send_signal(signal.SIGSTOP)
        began, stopping = time.monotonic(), asyncio.create_task(to_thread(home.down))
        try:
            while not stopping.done():
                try:
                    grano.oneway(diary).write(str(sent))
                    sent += 1
                except grano.Overloaded:
                    pass
                await asyncio.sleep(.01)
            await grano.flush(diary)
            await diary.lines()
            broke = None
        except grano.Error as error:
            broke = error
        await stopping
        print(f"The stop took {time.monotonic() - began:.1f} s. Bob: {broke!r}")
        got = len(await bob.open(ticket).lines())
    print(f"{sent} were accepted, and {got} arrived.", *[it[11:200] for it in home.log().splitlines() if "link has" not in it][-9:], sep="\n")
    if got != sent or broke:
        print("BUG: a planned stop has broken a bystander's following reference")
    return got == sent and not broke


rig.main(steps)
