// grano against Cap'n Web. That gets its fastest transport: lines on plain TCP, with one write in each turn.
import { spawn } from 'node:child_process';
import { on, once } from 'node:events';
import net from 'node:net';
import { createInterface } from 'node:readline';
import { RpcSession, RpcTarget } from 'capnweb';
import { connect } from 'grano';

const TEXT = 'x'.repeat(100);

function capnWeb(socket, main) {
  const lines = on(createInterface(socket.setNoDelay()), 'line');
  let unsent = '';
  const flush = () => {
    socket.write(unsent);
    unsent = '';
  };
  const send = (line) => {
    if (!unsent) setImmediate(flush);
    unsent += `${line}\n`;
  };
  return new RpcSession({ send, receive: async () => (await lines.next()).value[0] }, main).getRemoteMain();
}

/** The server ends with this process, which holds its input. */
async function start(...command) {
  const server = spawn(command[0], command.slice(1), { stdio: ['pipe', 'pipe', 'inherit'] });
  return JSON.parse((await once(createInterface(server.stdout), 'line'))[0]);
}

/** Returns calls a second, and microseconds of CPU for each. */
async function measure(desk, inFlight) {
  const [began, cpuBefore] = [performance.now(), process.cpuUsage()];
  let calls = 0;
  const work = async () => {
    for (; performance.now() < began + 1000; calls++) {
      if ((await desk.echo(TEXT)) !== TEXT) throw new Error('a wrong answer');
    }
  };
  await Promise.all(Array.from({ length: inFlight }, work));
  const { user, system } = process.cpuUsage(cpuBefore);
  return [(calls * 1000) / (performance.now() - began), (user + system) / calls];
}

if (process.argv[2] === 'serve') {
  class Desk extends RpcTarget {
    echo(text) {
      return text;
    }
  }
  const server = net.createServer((socket) => capnWeb(socket, new Desk()));
  server.listen(0, '127.0.0.1', () => console.log(server.address().port));
  await once(process.stdin.resume(), 'end');
} else {
  const site = await start('python3', `${process.env.CHECKOUT}/clients/cluster.py`);
  const port = await start(process.execPath, process.argv[1], 'serve');
  const desks = {
    Node: await (await connect()).open(site.carol),
    "Cap'n Web": capnWeb(net.connect(port, '127.0.0.1')),
  };
  for (const desk of Object.values(desks)) await measure(desk, 10);
  for (const inFlight of [1, 1, 1, 100, 100, 100]) {
    for (const [name, desk] of Object.entries(desks)) {
      console.log(JSON.stringify([name, inFlight, ...(await measure(desk, inFlight))]));
    }
  }
}
process.exit();
