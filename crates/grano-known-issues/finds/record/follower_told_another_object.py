#!/usr/bin/env python3
"""Promise: a reference that follows goes on through a move, and loses no accepted message (M15, M4). No fault, no loss of packets.

Steps: four nodes and twelve saved objects that follow, under `load.py`'s light load through plain tickets. One node after
another is drained and undrained, for 70 s. It is a race: about one hand-over in 30 shows it.

Expected: a reference that was given a pass works at the next node.
Got: some 50 to 300 ms after that node begins to serve, a holder's references to one tenant break with "its host has
moved, and it could not follow: it is another object" (`checked` in tickets/rebind.rs). Her waiting one-way messages are
lost, and counted. The same ticket, opened anew, gives the old identity. The cause is not traced.
CONTROL=1: nothing is drained.
"""
import os, sys

load = os.path.join(os.path.dirname(os.path.abspath(__file__)), "load.py")
mode = "calm" if os.environ.get("CONTROL") == "1" else "drains"
settings = dict(MOVES="0", RATE=".5", LOSS="0", STORIES="2", HOWS="open", PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
os.execvpe("unshare", ["unshare", "--net", sys.executable, load, mode, os.environ.get("SEED", "9709"), "70"], os.environ | settings)
