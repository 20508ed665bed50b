"""A keyed call's repeat gets the first one's result, also if it comes from another language."""

from rig import CONTROL, PROBE, bug, call, javascript, lone, must

REPEAT = "console.log(await me.open(args[0]).deposit_once('rent', Number(args[1])).catch((why) => why.name));"

# JavaScript and Rust write a number under 128 alike.
account, amount = lone(PROBE).make("account", "main"), 30 if CONTROL else 300
must(call(account, "deposit_once", "rent", amount))
if (answer := javascript(REPEAT, account, amount)) != "null":
    bug(f"the repeat gave {answer}")
