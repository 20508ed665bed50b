"""A hosted JavaScript method that is bound refuses an argument that it lacks."""

from rig import CONTROL, bug, javascript

CALL = """const purge = (folder) => `purged ${folder}`;
const bot = me.host({ purge: args[0] === 'bound' ? purge.bind(null) : purge });
console.log(await bot.purge('drafts', { dryRun: true }).catch((error) => error.name));
"""

if javascript(CALL, "plain" if CONTROL else "bound") == "purged drafts":
    bug("the method ran, and ignored its last argument")
