"""Promise (J5, F12; clients.md): a stream ends cleanly only when it is whole, and a break or a move ends a transfer with an error.
The clients refuse a source that an earlier stream has closed (bug 14.12), so that a second try cannot store a cut file.

Steps: open a file, and `files.retry(share => share.upload(path, me.stream(source)))`, which makes a new stream for each
try, as the manual says. The tenant is moved to another node during the upload, so `retry` tries again. The sources are a
Node file stream, a JavaScript generator and a Python generator. CONTROL=1 leaves the move out.

Expected: the whole file, or an error. Got: success, and a stored file that lacks all that the first try had read.
"""

from rig import *

SIZE = 40 << 16
JS = r"""
import fs from 'node:fs'; import { Transform } from 'node:stream'; import { connect } from 'grano';
const me = await connect(), files = me.keepOpen(fs.readFileSync('share.ticket', 'utf8'));
const slow = new Transform({ transform: (chunk, _, done) => setTimeout(done, 200, null, chunk) });
function* chunks() {
  const file = fs.openSync('file');
  for (let chunk; fs.readSync(file, (chunk = Buffer.alloc(1 << 16))); ) yield new Promise((wake) => setTimeout(wake, 200, chunk));
}
const sources = { 'node-stream': fs.createReadStream('file').pipe(slow), 'js-generator': chunks() };
const upload = ([path, source]) =>
  files.retry((share) => share.upload(path, me.stream(source))).then(() => [path, 'ok'], (error) => [path, error.name]);
await files.get();
console.log('begun');
console.log(JSON.stringify(Object.fromEntries(await Promise.all(Object.entries(sources).map(upload)))));
await me.close();
"""
PY = r"""
import asyncio, json, time, grano
def chunks():
    with open("file", "rb") as file:
        while chunk := file.read(1 << 16):
            time.sleep(0.2)
            yield chunk
async def main():
    async with grano.connect() as me:
        files, source, outcome = me.keep_open(open("share.ticket").read()), chunks(), "ok"
        await files.get()
        print("begun", flush=True)
        try:
            await files.retry(lambda share: share.upload("py-generator", me.stream(source)))
        except grano.Error as error:
            outcome = type(error).__name__
        print(json.dumps({"py-generator": outcome}))
asyncio.run(main())
"""


def test(rig):
    rig.up(3)
    rig.make(0, "carol", "share", "share")
    (rig.dir / "file").write_bytes(os.urandom(SIZE))
    clients = [
        rig.spawn(rig.program(*it), stdout=subprocess.PIPE, text=True) for it in (("js", JS), ("py", PY))
    ]
    assert all(it.stdout.readline() == "begun\n" for it in clients)
    time.sleep(1)
    if not CONTROL:
        rig.admin(0, "tenant", "move", "carol", rig.addresses[1])
    outcomes = {
        path: it for client in clients for path, it in json.loads(client.communicate(timeout=80)[0]).items()
    }
    sizes = {it["path"]: it["bytes"] for it in rig.call("share", "list")}
    for path, outcome in outcomes.items():
        print(f"{path}: {outcome}, and {sizes.get(path)} of {SIZE} bytes are stored")
    return all(outcome != "ok" or sizes[path] == SIZE for path, outcome in outcomes.items())


main(test)
