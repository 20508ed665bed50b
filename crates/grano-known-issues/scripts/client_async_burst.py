"""Short steps of a hosted method break no reference, also if each comes after an `await`."""

from rig import CONTROL, PROBE, bug, javascript, lone

BURST = """const board = await me.open(args[0]);
const work = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 500);
let left = 60, finish;
const finished = new Promise((resolve) => { finish = resolve; });
await board.subscribe(me.host({
  async note(_text) {
    if (args[1] === 'awaits') await null;
    work();
    if (--left === 0) finish('whole');
  },
}));
grano.oneway(board).notify(left, 1);
await Promise.race([finished, grano.broken(board)]);
console.log(await board.notify(0, 0).then(() => 'whole', () => 'broken'));
process.exit();
"""

if javascript(BURST, lone(PROBE).mint("board", "news"), "plain" if CONTROL else "awaits") == "broken":
    bug("the client's references broke")
