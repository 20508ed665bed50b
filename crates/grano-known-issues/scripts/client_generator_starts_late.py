"""A stream that ends cleanly has all its lines, also through the program's generator around `readline`."""

from rig import CONTROL, bug, javascript

LINES = """const input = new (await import('node:stream')).PassThrough();
const reading = (await import('node:readline')).createInterface({ input });
async function* lines() {
  yield* reading;
}
const stream = me.stream(args[0] === 'bare' ? reading : lines);
input.write('one\\n');
await new Promise((wake) => setTimeout(wake, 300));
setTimeout(() => input.end('two\\n'), 2000);
for await (const line of grano.items(stream)) console.log(line);
"""

if javascript(LINES, "bare" if CONTROL else "wrapped") == "two":
    bug("the stream lacks its first line")
