"""Promise (J5, F3; clients.md): a generator that gives its signal to each wait loses no item after its reader has left.
Only a JavaScript one that ignores the signal does (bug 14.7), and that logs an error.

Steps: a Node and a Python program each upload a stream of jobs inside `retry`, with a new generator for each try. It
takes jobs from a queue, and its wait can be stopped. JavaScript also releases each try's stream. While the queue is
empty and the reader waits, the node is killed and restarted (SIGTERM does it in most runs). Five seconds into the second try, jobs 1 to 5 are queued.
CONTROL=1 queues them after 40 s.

Expected: each stored file has jobs 1 to 5. Got: job 1 is gone in both languages, with no error and no log. A broken
session keeps its exports for about 32 s, and until then the first stream's pull is still first in the queue.
"""

from rig import *

JS = r"""
import fs from 'node:fs'; import { connect, release } from 'grano';
const me = await connect(), files = me.keepOpen(fs.readFileSync('share.ticket', 'utf8'));
const jobs = [], takers = [];
const put = (job) => (takers.length ? takers.shift()(job) : jobs.push(job));
const take = (signal) => jobs.length ? jobs.shift() : new Promise((resolve, reject) => {
  signal.throwIfAborted();
  takers.push(resolve);
  signal.onabort = () => { if (takers.includes(resolve)) takers.splice(takers.indexOf(resolve), 1); reject(signal.reason); };
});
let tries = 0;
async function* each(signal) {
  if (++tries == 1) console.log('reading');
  else setTimeout(() => ['1', '2', '3', '4', '5', null].forEach(put), process.env.CONTROL == '1' ? 40000 : 5000);
  for (let job; (job = await take(signal)); ) yield Buffer.from(job);
}
await files.retry(async (share) => {
  const stream = me.stream(each);
  try { await share.upload('js', stream); } finally { release(stream); }
});
await me.close();
"""
PY = r"""
import asyncio, os, grano
jobs, tries = asyncio.Queue(), []
async def each():
    tries.append(1)
    if len(tries) == 1: print("reading", flush=True)
    else: asyncio.get_running_loop().call_later(40 if os.environ.get("CONTROL") == "1" else 5, lambda: [jobs.put_nowait(it) for it in [*"12345", None]])
    while job := await jobs.get(): yield job.encode()
async def main():
    async with grano.connect() as me:
        await me.keep_open(open("share.ticket").read()).retry(lambda share: share.upload("py", me.stream(each())))
asyncio.run(main())
"""


def test(rig):
    rig.up(1)
    rig.make(0, "carol", "share", "share")
    options = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    clients = {
        name: rig.spawn(rig.program(name, source), **options) for name, source in (("js", JS), ("py", PY))
    }
    assert all(it.stdout.readline() == "reading\n" for it in clients.values())
    time.sleep(0.5)
    rig.stop(0, signal.SIGKILL)
    rig.start(0)
    held = True
    for name, client in clients.items():
        said = client.communicate(timeout=80)[1]
        assert client.returncode == 0, said
        rig.run("download", "share.ticket", name, name)
        stored = (rig.dir / name).read_text()
        print(f"{name}: the upload succeeded, the file has {stored!r}, and the program logged {said!r}")
        held &= stored == "12345"
    return held


main(test)
