"""An upload that a program repeats by itself, with a new generator over its old source, is whole or fails."""

from rig import CONTROL, bug, javascript, lone

UPLOAD = """const share = me.open(args[0]), open = () => [1, 2, 3, 4].map((it) => Uint8Array.of(it)).values();
let file = open();
for (const fails of [true, false]) {
  if (args[1] === 'reopens') file = open();
  const chunks = function* () {
    for (let count = 0, next; !(next = file.next()).done; count++) {
      if (fails && count === 1) throw new Error('a fault');
      yield next.value;
    }
  };
  await share.upload('file', me.stream(chunks)).then(() => console.log('stored'), () => {});
}
for await (const chunk of grano.items(share.download('file'))) console.log(chunk.length);
"""

stored, *lengths = javascript(UPLOAD, lone().make("share", "files"), "reopens" if CONTROL else "").split()
if stored == "stored" and sum(map(int, lengths)) < 4:
    bug("the upload succeeded without its start")
