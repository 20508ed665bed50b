"""11.901. clients.md: inherited methods are offered only after `expose(Base)`. It warns that fields which hold functions are
offered, "so never host a library's object directly", but this program hosts an object of its own class.

A Node program hosts a listener, whose class extends a library's client. That binds its methods in its constructor, as many
do. The program gives the listener to a node, which calls those methods.

Expected: `Invalid`, since the base class is not exposed.
Got: the holder reads the library's token, and deletes a file.
CONTROL=1 uses a base class that does not bind its methods.
"""

from rig import *

PROGRAM = """
import { connect } from 'grano';
import { rmSync, writeFileSync, existsSync } from 'node:fs';
const [ticket, isControl] = process.argv.slice(2);
class LibraryClient {
  #token = 's3cret';
  constructor() { if (!isControl) for (const name of ['token', 'remove']) this[name] = this[name].bind(this) }
  token() { return this.#token }
  remove(path) { rmSync(path) }
}
class Listener extends LibraryClient { write(line) {} }
const me = await connect();
writeFileSync('precious', '');
const said = await me.open(ticket).pry(me.host(new Listener()), 'precious').catch(String);
console.log(JSON.stringify({ said, isFileThere: existsSync('precious') }));
await me.close();
"""


def test():
    done = js(PROGRAM, alone(0).make("mallory", "pad", "pad"), "1" * CONTROL)
    assert done.returncode == 0, done.stderr
    print(done.stdout.strip())
    return "s3cret" not in done.stdout and os.path.exists("precious")


main(test)
