"""A keyed call's repeat gets the first one's result, also if it comes from another language."""

import os

from rig import CONTROL, PROBE, bug, call, lone, must, run

REPEAT = """const [ticket, amount] = process.argv.slice(1);
const me = await (await import('grano')).connect();
console.log(await me.open(ticket).deposit_once('rent', Number(amount)).catch((why) => why.name));
await me.close();
"""

# JavaScript and Rust write a number under 128 alike.
account, amount = lone(PROBE).make("account", "main"), 30 if CONTROL else 300
must(call(account, "deposit_once", "rent", amount))
os.symlink(os.environ["NODE_MODULES"], "node_modules")
if (answer := must(run("node", "--input-type=module", "--eval", REPEAT, account, amount))) != "null":
    bug(f"the repeat gave {answer}")
