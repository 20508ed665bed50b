"""Promise (J8; the API docs of `Reconnecting`): `close()` stops reopening, as `using` and `with` do.

Steps: while the node is down, a program starts `kept.retry(doc => doc.append(..))`, gives up on it, and closes `kept`.
The node comes back 5 s later. CONTROL=1 closes `kept` just before the retry begins.

Expected: the retry fails at the close, and nothing is written. Got: the ticket is reopened and the call runs, however
long after the close. A wait for the current reference holds a clone of the handle, and so keeps its task alive.
"""

from rig import *

JS = r"""
import fs from 'node:fs'; import { broken, connect } from 'grano';
const me = await connect(), kept = me.keepOpen(fs.readFileSync('doc.ticket', 'utf8')), doc = await kept.get();
console.log('up');
await broken(doc);
if (process.env.CONTROL == '1') kept.close();
const outcome = kept.retry((doc) => doc.append('after the close')).then(() => 'it ran', (error) => error.name);
await new Promise((wake) => setTimeout(wake, 500));
kept.close();
console.log('closed');
console.log(await outcome);
await me.close();
"""


def test(rig):
    rig.up(1)
    rig.make(0, "carol", "document", "doc")
    client = rig.spawn(rig.program("js", JS), stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline() == "up\n"
    rig.stop(0)
    assert client.stdout.readline() == "closed\n"
    time.sleep(5)
    rig.start(0)
    rig.ready(0)
    outcome, text = client.stdout.readline().strip(), rig.call("doc", "read")
    print(f"the retry: {outcome}; the document: {text!r}")
    return text == ""


main(test)
