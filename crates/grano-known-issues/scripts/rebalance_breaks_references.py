"""With no fault, `fleet rebalance` breaks no reference."""

from rig import CONTROL, GRANO, bug, fleet, javascript

home, *_ = fleet()
bots = [home.make("document" if CONTROL else "bot", "it", f"tenant{number}") for number in range(12)]
PROGRAM = """
const [command, folder, ...tickets] = args, { execFile } = await import('node:child_process');
let broken = 0;
for (const ticket of tickets) grano.broken(await me.open(ticket)).then(() => broken++);
const rebalance = ['-c', folder, 'fleet', 'rebalance'];
await new Promise((end, fail) => execFile(command, rebalance, (error) => (error ? fail(error) : end())));
await new Promise((wake) => setTimeout(wake, 2000));
console.log(broken);
"""
if broken := int(javascript(PROGRAM, GRANO, home.folder, *bots)):
    bug(f"the rebalance broke {broken} references")
