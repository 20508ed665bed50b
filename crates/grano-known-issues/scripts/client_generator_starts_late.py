"""An upload of a child's output that succeeds has all of it, also through the program's own generator."""

from rig import CONTROL, bug, javascript, lone

UPLOAD = """const files = await me.open(args[0]);
const { stdout } = (await import('node:child_process')).spawn('echo', ['report']);
async function* chunks() {
  yield* stdout;
}
const stream = me.stream(args[1] === 'bare' ? stdout : chunks());
// This stands for a long path to the share.
await new Promise((wake) => setTimeout(wake, 1000));
await files.upload('report', stream);
console.log((await files.list())[0].bytes);
"""

if javascript(UPLOAD, lone().make("share", "files"), "bare" if CONTROL else "wrapped") == "0":
    bug("the upload stored an empty file")
