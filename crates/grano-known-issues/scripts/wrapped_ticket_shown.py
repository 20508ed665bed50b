"""No error repeats a part of a ticket, also if mail has wrapped it and the shell has split it."""

import textwrap

from rig import CONTROL, bug, grano, lone

lines = textwrap.wrap(lone().make("document", "plan"), 64)
if lines[1] in grano("describe", *(["\n".join(lines)] if CONTROL else lines)).stderr:
    bug("the error shows 64 characters of the ticket")
