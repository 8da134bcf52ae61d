// Usage: node relayed-calls.js HOST:PORT SCENARIO
//
// Uses ioredis without a periodic refresh, while the slot of the key b moves to another group and
// back. It prints "ready" before each move, and waits for a line of standard input. Then it prints
// the scenario's result.
import { once } from 'node:events';
import { setTimeout } from 'node:timers/promises';
import { Cluster } from 'ioredis';

const [host, port] = process.argv[2].split(':');
const scaleReads = process.argv[3] === 'replicaReadBehindAsk' ? 'slave' : 'master';
const cluster = new Cluster([{ host, port: Number(port) }], { scaleReads });
const getOwner = (slot) => cluster.slots[slot][0];
const getSocket = (slot) => cluster.connectionPool.getInstanceByKey(getOwner(slot)).stream;

async function waitForMove() {
  console.log('ready');
  await once(process.stdin, 'data');
}

/** Delays all but the first commands, as a network could. Returns a function that sends them. */
function stallSocket(socket, sentCount) {
  const write = socket.write.bind(socket);
  const stalledCommands = [];
  socket.write = (data) => {
    for (const command of data.split(/(?=\*\d\r\n)/)) {
      if (sentCount-- > 0) write(command);
      else stalledCommands.push(command);
    }
  };
  return () => {
    socket.write = write;
    write(stalledCommands.join(''));
  };
}

/** Delays all replies, as a network could. Returns a function that delivers the next line. */
function stallReplies(socket) {
  const push = socket.push.bind(socket);
  const lines = [];
  socket.push = (data) => lines.push(...String(data).split(/(?<=\n)/));
  return () => lines.length > 0 && push(lines.shift());
}

/** The slot returns between the two writes, and a resend of the first would arrive last. */
async function appendInStalledPipeline() {
  const resumePipeline = stallSocket(getSocket(3300), 1);
  const resumeResend = stallSocket(getSocket(15495), 0);
  const results = cluster.pipeline().append('b', '1').append('b', '2').exec();
  await waitForMove();
  resumePipeline();
  await setTimeout(500);
  resumeResend();
  return `${(await results).map(([error, length]) => error ?? length)} ${await cluster.get('b')}`;
}

/** The leader has changed too. Its predecessor's three MOVED replies arrive one by one. */
async function appendWithDelayedRedirections(waitBeforeLastReply) {
  const deliverReply = stallReplies(getSocket(3300));
  const resumeResend = stallSocket(getSocket(15495), 0);
  const results = cluster.pipeline().append('b', '1').append('b', '2').append('b', '3').exec();
  for (const delayMillis of [1_000, 3_500]) {
    await setTimeout(delayMillis);
    deliverReply();
  }
  await waitBeforeLastReply();
  deliverReply();
  await setTimeout(1_000);
  resumeResend();
  return (await results).map(([error, length]) => error ?? length).join(' ');
}

const scenarios = {
  stall: appendInStalledPipeline,

  /** After 2 s of relaying, the first write gets ASK. */
  async stallBehindAsk() {
    await cluster.get('b');
    await setTimeout(2_500);
    return appendInStalledPipeline();
  },

  /** The transaction arrives before ASKING, so it gets ASK too, and is the last resend. */
  async transactionBehindAsk() {
    await cluster.get('b');
    await setTimeout(2_500);
    const socket = getSocket(3300).pause();
    const count = cluster.incr('b');
    await setTimeout(200);
    const results = cluster.multi().incr('b').exec();
    socket.resume();
    const output = `${await count} ${await results.then(([[, value]]) => value, String)}`;
    await waitForMove();
    return output;
  },

  /** Both commands get ASK. A replica read follows ASKING too, and arrives before their resends. */
  async replicaReadBehindAsk() {
    await cluster.incr('b');
    await setTimeout(2_500);
    const socket = getSocket(3300).pause();
    const resumePipeline = stallSocket(socket, 1);
    const resumeResend = stallSocket(getSocket(15495), 0);
    const results = cluster.pipeline().incr('b').get('b').exec();
    await setTimeout(200);
    resumePipeline();
    const replicaRead = cluster.get('f');
    await setTimeout(500);
    socket.resume();
    await setTimeout(500);
    resumeResend();
    const output = (await results).map(([error, value]) => error ?? value).join(' ');
    await replicaRead;
    await waitForMove();
    return output;
  },

  delayRedirections: () => appendWithDelayedRedirections(() => setTimeout(1_000)),

  /** The slot returns between the second write's MOVED and the third write's resend. */
  delayRedirectionsUntilReturn: () =>
    appendWithDelayedRedirections(() => setTimeout(1_000).then(waitForMove)),

  /** The former leader's last MOVED arrives between the two ASK replies of its successor. */
  async interleaveRedirections() {
    const deliverMoved = stallReplies(getSocket(3300));
    const results = cluster.pipeline([...'1234'].map((digit) => ['append', 'b', digit])).exec();
    await setTimeout(1_000);
    deliverMoved();
    await setTimeout(3_500);
    const deliverAsk = stallReplies(getSocket(0));
    for (const deliverReply of [deliverMoved, deliverMoved, deliverAsk, deliverMoved]) {
      deliverReply();
      await setTimeout(500);
    }
    setInterval(deliverAsk, 10);
    return (await results).map(([error, length]) => error ?? length).join(' ');
  },

  /** A probe ends with MOVED. The pipeline is sent before the library has read that. */
  async stallBehindMoved() {
    const socket = getSocket(3300);
    let hasAsk = false;
    socket.on('data', (data) => {
      if (!hasAsk && String(data).includes('-ASK')) {
        hasAsk = true;
        socket.pause();
      }
    });
    while (!hasAsk) {
      cluster.get('b');
      await setTimeout(500);
    }
    await setTimeout(500);
    const result = appendInStalledPipeline();
    socket.resume();
    return result;
  },

  /** Only writes, until the library has learned of each move. */
  async learnOwner() {
    let count = 0;
    const writeUntilRedirected = async () => {
      for (const owner = getOwner(3300); getOwner(3300) === owner; count += 4) {
        const results = [
          ...await cluster.multi().incr('b').incr('b').exec(),
          ...await cluster.pipeline().incr('b').incr('b').exec(),
        ];
        if (results.some(([, value], index) => value !== count + 1 + index)) {
          throw new Error(`got ${results} after ${count}`);
        }
      }
    };
    await writeUntilRedirected();
    await waitForMove();
    await writeUntilRedirected();
    return Number(await cluster.get('b')) === count ? 'OK' : 'wrong count';
  },

  async blockingPop() {
    await cluster.rpush('b', 'x', 'y');
    const [, first] = await cluster.blpop('b', 1);
    await waitForMove();
    const [, second] = await cluster.blpop('b', 1);
    return `${first},${second}`;
  },
};

await Promise.all([cluster.get('a'), cluster.get('b')]);
await waitForMove();
console.log(await scenarios[process.argv[3]]());
process.exit(0);
