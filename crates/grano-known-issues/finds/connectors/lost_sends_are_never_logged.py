"""Promise (O7, O17; stopping.md and the changelog): each accepted one-way message starts, or its loss is told. A loss that
nobody hears of is logged by the sender's node.

Steps: a Node program sends 60 lines with `oneway(await kept.get()).append(line)`, flushes and closes. A Python program
sends 10 on a reference that it keeps in a variable, does other work, and closes. Their node is killed and restarted
meanwhile. CONTROL=1 has them `release` each reference before the close, so that the core sees it dropped.

Expected: an error or a warning for the lost lines. Got: no send throws, `flush` and `close` succeed, and nothing is
logged. The warning needs the reference to be dropped, which Node's collector need never do, and `close` drops none.
"""

from rig import *

JS = r"""
import fs from 'node:fs'; import { connect, flush, oneway, release } from 'grano';
const me = await connect(), kept = me.keepOpen(fs.readFileSync('doc.ticket', 'utf8'));
release(await kept.get());
console.log('up');
for (let n = 0; n < 60; n++) {
  const doc = await kept.get();
  oneway(doc).append(`js ${n}`);
  if (process.env.CONTROL == '1') release(doc);
  await new Promise((wake) => setTimeout(wake, 100));
}
await kept.retry(flush);
await me.close();
"""
PY = r"""
import asyncio, os, grano
async def main():
    async with grano.connect() as me:
        doc = await me.open(open("doc.ticket").read())
        print("up", flush=True)
        for n in range(10):
            grano.oneway(doc).append(f"py {n}")
            await asyncio.sleep(0.2)
        if os.environ.get("CONTROL") == "1": grano.release(doc)
        await asyncio.sleep(15)
asyncio.run(main())
"""


def test(rig):
    rig.up(1)
    rig.make(0, "carol", "document", "doc")
    options = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    clients = {
        name: rig.spawn(rig.program(name, source), **options) for name, source in (("js", JS), ("py", PY))
    }
    assert all(it.stdout.readline() == "up\n" for it in clients.values())
    time.sleep(1)
    rig.stop(0, signal.SIGKILL)
    time.sleep(2)
    rig.start(0)
    said = {name: it.communicate(timeout=60)[1].strip() for name, it in clients.items()}
    lines, held = rig.call("doc", "read").splitlines(), True
    for name, sent in ("js", 60), ("py", 10):
        lost = sent - sum(it.startswith(name) for it in lines)
        assert lost > 0, "the kill lost nothing"
        print(
            f"{name}: {lost} of {sent} lines are lost, it exited with {clients[name].returncode}, and it said {said[name]!r}"
        )
        held &= bool(said[name])
    return held


main(test)
