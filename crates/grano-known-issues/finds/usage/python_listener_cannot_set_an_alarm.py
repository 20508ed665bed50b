"""A Python bot that hears of a request cannot call the method that sets its reminder.

Promise (persistence.md): an alarm "ends with the access of the call that set it". clients.md gives a hosted method no limit.
Steps: a bot opens an ordinary ticket and subscribes. In its callback it calls `snooze` on the same reference, and that
method sets an alarm.
Expected: the reminder rings.
Got: "this post would outlast its caller's share, which is unknown here ... use `peer.spawn` instead", though the call comes
through that very share. Python has no such function. The same call works outside the callback.
CONTROL=1: the bot makes the call from its main task, once it has heard.
"""

from rig import *

with_wheel()
import asyncio
import grano


async def bot(ticket):
    async with grano.connect() as me:
        requests, heard = await me.open(ticket), asyncio.get_running_loop().create_future()

        class Listener:
            async def submitted(self, id):
                try:
                    if not CONTROL:
                        await requests.snooze(id)
                    heard.set_result(None)
                except grano.Error as error:
                    heard.set_result(error)

        await requests.subscribe(me.host(Listener()))
        await requests.submit("r1")
        error = await asyncio.wait_for(heard, 10)
        if CONTROL:
            await requests.snooze("r1")
        await asyncio.sleep(3)
        if await requests.reminders() != ["r1"]:
            return f"no reminder: {error!r}"


def main():
    with Site(program("usage_manual")).up() as s:
        return asyncio.run(bot(s.make(0, "acme", "requests", "main")))


verdict(main)
