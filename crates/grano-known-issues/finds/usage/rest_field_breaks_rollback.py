"""The `Rest` field that the manual advises makes a rollback fail, which works without it.

Promise (values.md): you can freely add a `#[serde(default)]` field that is empty, and "older code still runs after those
changes. It keeps unknown fields of the object's own struct ... Give the object one [a Rest] too if you clone or replace it."
Steps: a release adds a `Table` to an object that has a `Rest`. One row is written, and the release is rolled back.
Expected: the earlier program serves the object.
Got: "it has a table that this program does not know, which `Rest` cannot carry". The node is not ready, so `fleet restart`
then refuses to go forward again too. Only the API's page for `Rest` has this exception.
CONTROL=1: the same object, with no `Rest`.
"""

from rig import *


def main():
    with Site(program("usage_releases")).up() as s:
        board = s.make(1, "bob", "plain" if CONTROL else "careful", "main")
        call(s, board, "set_title", "Plans")
        release(s, "additive")
        s.run(0, "fleet", "restart")
        if (r := call(s, board, "note", "new")).returncode:
            raise Trouble(r.stdout + r.stderr)
        release(s, "first")
        s.show(0, "fleet", "restart", "--patience", "15s")
        if (r := call(s, board, "title")).returncode:
            return f"after the rollback: {r.stdout}{r.stderr}"


verdict(main)
