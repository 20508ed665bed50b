"""The tutorial's bot cannot write to users.md's notes.

Promise (users.md): "Whoever she hands a reference to calls in her name."
Steps: Alice logs in to users.md's Notes, and hands them to the tutorial's Reviewer, whose ticket is minted as in the
tutorial. The bot reads them, and calls `write`, which asks `grano::access()?.user()`.
Expected: the line "alice: Approved 1 line(s)."
Got: the review fails, since `access()` fails in any method that another tenant calls while it serves an ordinary ticket.
CONTROL=1: the bot's ticket is minted with --first-contact.
"""

from rig import *


def main():
    with Site(program("usage_manual")).up() as s:
        s.make(0, "acme", "notes", "alice")
        account = json.loads(
            s.run(0, "ticket", "mint", "acme", "notes", "alice", "--label", "alice", "--json")
        )["grant"]
        s.run(0, "ticket", "login", "acme", account, "--expires-in", "12h", "--out", "login.ticket")
        login = open(s.dir + "/login.ticket").read()
        bot = s.make(1, "bob", "reviewer", "bot", *(["--first-contact"] if CONTROL else []))
        if (r := call(s, login, "write", "Ship on Friday.")).returncode:
            raise Trouble(r.stdout + r.stderr)
        review = call(s, bot, "review", "login.ticket")
        lines = json.loads(call(s, login, "read").stdout)
        say(lines)
        if lines[1:] != ["alice: Approved 1 line(s)."]:
            return f"the review gave {review.stdout}{review.stderr}"


verdict(main)
