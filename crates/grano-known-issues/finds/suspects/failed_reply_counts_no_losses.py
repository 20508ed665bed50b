"""O7, O18. stopping.md: "The error from `broken()`, from `flush` or from a later send counts the reference's lost one-way
messages. All its others have started. ... JavaScript and Python have them in the error's `lost`."

A client opens a stock document's ticket, and at once sends it five lines one way. The open fails, as its host is down.
The client then asks `flush` and `broken` how many were lost.

Expected: five.
Got: none, so by the manual all five have started. In both languages. (Only a log line tells of them.)
CONTROL=1 asks before the open has failed.
"""

from rig import *

with_client()
import grano

PROGRAM = """
import { connect, oneway, flush, broken } from 'grano';
const [ticket, isControl] = process.argv.slice(2);
const me = await connect(), doc = me.open(ticket);
for (let line = 0; line < 5; line++) oneway(doc).append(`line ${line}`);
if (!isControl) await doc.catch(() => {});
const errors = await Promise.all([flush(doc).catch((it) => it), broken(doc)]);
console.log(JSON.stringify(errors.map(({ lost }) => lost.notStarted + lost.unconfirmed)));
process.exit(0);
"""


async def test():
    node = alone(0, os.environ["GRANO"])
    ticket = node.make("carol", "document", "plan")
    node.down()
    in_js = asyncio.create_task(asyncio.to_thread(js, PROGRAM, ticket, "1" * CONTROL))
    me = await grano.connect()
    doc = me.open(ticket)
    for line in range(5):
        grano.oneway(doc).append(f"line {line}")
    if not CONTROL:
        await outcome(doc, 60)
    errors = await asyncio.gather(outcome(grano.flush(doc), 60), outcome(grano.broken(doc), 60))
    counts = {
        "Python": [it.lost.not_started + it.lost.unconfirmed for it in errors],
        "JavaScript": json.loads((await in_js).stdout),
    }
    print(show(errors[0]), "\nlost, by flush and by broken:", counts)
    return all(it == [5, 5] for it in counts.values())


main(test)
