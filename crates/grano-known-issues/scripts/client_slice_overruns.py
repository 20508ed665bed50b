"""Short steps after replies break no reference, also if several promises lie between each reply and its step."""

from rig import CONTROL, bug, javascript, lone

STEPS = """const plan = await me.open(args[0]);
async function step() {
  await plan.read();
  for (let helpers = 0; helpers < Number(args[1]); helpers++) await null;
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1500);
}
console.log(await Promise.all(Array.from({ length: 16 }, step)).then(step).then(() => 'whole', () => 'broken'));
"""

if javascript(STEPS, lone().make("document", "plan"), 0 if CONTROL else 10) == "broken":
    bug("the client's references broke")
