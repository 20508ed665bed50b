"""A stream that a JavaScript method has returned is cancelled once its reader has left."""

from rig import PROBE, bug, javascript, lone

LEAVE = """let state = 'pulling';
const source = new ReadableStream({ cancel() { state = 'cancelled'; } }, { highWaterMark: 0 });
await me.open(args[0]).subscribe(me.host({ follow: () => me.stream(source) }));
const reader = await grano.connect(), bot = await reader.open(args[0]).listener();
const jobs = await bot.follow();
await grano.withOptions(jobs, { timeoutMs: 500 }).next().catch(String);
grano.release(jobs);
await new Promise((resolve) => setTimeout(resolve, 2000));
console.log(state);
await reader.close();
"""

if javascript(LEAVE, lone(PROBE).mint("board", "news")) == "pulling":
    bug("the stream still waits to take a job, though its reader has left")
