"""A JavaScript stream whose reader has gone takes no further item from its source."""

from rig import CONTROL, bug, javascript

JOBS = """const waiting = [], pause = () => new Promise((wake) => setTimeout(wake, 1000));
async function* jobs() {
  for (;;) yield await new Promise((take) => waiting.push(take));
}
const reader = grano.items(me.stream(jobs));
if (args[0] === 'reads') reader.next().catch(() => {});
await pause();
await reader.return();
await pause();
console.log(waiting.length);
"""

if javascript(JOBS, "never reads" if CONTROL else "reads") != "0":
    bug("the generator still waits for the next job")
