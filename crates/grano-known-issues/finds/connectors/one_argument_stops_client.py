"""Promise (guarantees.md, Limits; Q10, J4): a message has at most 256 MiB once decoded, and one past a limit fails only
its own call. JavaScript "reads at most 8 million items in a message" for that purpose.

Steps: a bot hosts an object with one method, `ping()`, and gives out a reference that is narrowed to a viewer. A holder,
with the stock package, calls `ping(value)` once, with a message well under 64 MiB:
  1. Node bot: one integer of 60 MB.
  2. Python bot: a map of 80,000 large integer keys, 1 MB in all, which are multiples of 2**61 - 1.
  3. Python bot: a list of 40 million empty maps, 40 MB.
CONTROL=1 sends bytes of the same lengths. CASES=1,2 chooses among them.

Expected: `Invalid`, and the bot goes on. Got: the bot decodes the value before it looks at the method's parameters, and
blocks for over a lease, with gigabytes of memory in 1 and 3. So all its references break.
"""

from rig import *

BOTS = {
    "js": r"""
import fs from 'node:fs'; import { broken, connect, narrow } from 'grano';
const me = await connect({ relays: [fs.readFileSync('relay.ticket', 'utf8')] });
const desk = (globalThis.desk = await me.open(fs.readFileSync('desk.ticket', 'utf8')));
await desk.put('bot', narrow(me.host({ ping: () => 1 }, { roles: { viewer: ['ping'] } }), 'viewer'));
console.log('up');
console.log('its own reference broke:', (await broken(desk)).message);
""",
    "py": r"""
import asyncio, grano
class Bot:
    def ping(self): return 1
async def main():
    async with grano.connect(relays=[open("relay.ticket").read()]) as me:
        desk = await me.open(open("desk.ticket").read())
        await desk.put("bot", grano.narrow(me.host(Bot(), roles={"viewer": ["ping"]}), "viewer"))
        print("up", flush=True)
        print("its own reference broke:", await grano.broken(desk), flush=True)
        await asyncio.sleep(100)
asyncio.run(main())
""",
}
HOLDERS = {
    "js": r"""
import fs from 'node:fs'; import { connect } from 'grano';
const me = await connect(), value = eval(process.argv[2]);
const bot = await me.open(fs.readFileSync('desk.ticket', 'utf8')).get('bot');
console.log(JSON.stringify(await bot.ping(value).catch((error) => `${error.name}: ${error.message}`)));
process.exit();
""",
    "py": r"""
import asyncio, json, sys, grano
async def main():
    async with grano.connect() as me:
        value, bot = eval(sys.argv[1]), await me.open(open("desk.ticket").read()).get("bot")
        try: print(json.dumps(await bot.ping(value)))
        except grano.Error as error: print(json.dumps(f"{type(error).__name__}: {error}"))
asyncio.run(main())
""",
}
CASES = {
    "1": ("js", "py", "1 << 8 * 60_000_000", "bytes(60_000_000)"),
    "2": (
        "py",
        "js",
        "new Map(Array.from({length: 80000}, (_, n) => [BigInt(n + 9) * (2n ** 61n - 1n), null]))",
        "new Uint8Array(1100000)",
    ),
    "3": ("py", "py", "[{}] * 40_000_000", "bytes(40_000_000)"),
}


def test(rig):
    rig.up(1, app())
    rig.make(0, "carol", "desk", "desk", "--first-contact")
    rig.admin(0, "ticket", "mint", "carol", "relay", "bytes_per_second=100000000", "--out", "relay.ticket")
    held = True
    for case in os.environ.get("CASES", "1,2,3").split(","):
        host, holder, value, harmless = CASES[case]
        output = rig.dir / f"bot{case}.out"
        bot = rig.spawn(
            rig.program(host, BOTS[host], "bot"), stdout=open(output, "w"), stderr=subprocess.STDOUT
        )
        assert until(lambda: "up" in output.read_text(), 20), output.read_text()
        answer = told(getattr(rig, holder)(HOLDERS[holder], harmless if CONTROL else value))
        is_sound = answer.startswith("Invalid")
        if not is_sound:
            until(
                lambda: bot.poll() is not None or "broke" in output.read_text(),
                int(os.environ.get("PATIENCE", 15)),
            )
        peak = (
            bot.poll() is None and re.search(r"VmHWM:\s*(.*)", Path(f"/proc/{bot.pid}/status").read_text())[1]
        )
        said = [it for it in output.read_text().splitlines() if "broke" in it or "FATAL" in it]
        print(
            f"{case}. {host} bot: the holder got {answer!r}; exit {bot.poll()}, peak {peak}, {said or ('' if is_sound else 'still blocked')}",
            flush=True,
        )
        held &= is_sound
        bot.kill()
        bot.wait()
    return held


main(test)
