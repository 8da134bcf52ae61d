// Usage: node relayed-calls.js HOST:PORT SCENARIO
//
// Uses ioredis without a periodic refresh, while the slot of the key b moves to another group and
// back. It prints "ready" before each move, and waits for a line of standard input. Then it prints
// the scenario's result.
import { once } from 'node:events';
import { setTimeout } from 'node:timers/promises';
import { Cluster } from 'ioredis';

const [host, port] = process.argv[2].split(':');
const scaleReads = process.argv[3] === 'replicaReadBehindRedirection' ? 'slave' : 'master';
const cluster = new Cluster([{ host, port: Number(port) }], { scaleReads });
const getErrorCode = (error) => error.message.split(' ')[0];
const listValues = (results) => results.map(([error, value]) => error ? getErrorCode(error) : value);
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

/** Delays all replies, as a network could. Returns a function that delivers the next line, if any. */
function stallReplies(socket) {
  const push = socket.push.bind(socket);
  const lines = [];
  socket.push = (data) => lines.push(...String(data).split(/(?<=\n)/));
  return () => {
    const line = lines.shift();
    if (line) push(line);
    return line;
  };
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
  return `${listValues(await results)} ${await cluster.get('b')}`;
}

const appendDigits = (digits) => cluster.pipeline([...digits].map((digit) => ['append', 'b', digit]));

/** The leader has changed too. Its predecessor's MOVED replies arrive one by one. */
async function appendWithDelayedRedirections(digits, waitBeforeThirdReply) {
  const deliverReply = stallReplies(getSocket(3300));
  const resumeResend = stallSocket(getSocket(15495), 0);
  const results = appendDigits(digits).exec();
  for (const delayMillis of [1_000, 3_500]) {
    await setTimeout(delayMillis);
    deliverReply();
  }
  await setTimeout(1_000).then(waitBeforeThirdReply);
  while (deliverReply()) await setTimeout(2_000);
  resumeResend();
  return listValues(await results).join(' ');
}

/** Only writes, until the library has learned of each move. Lists the failed calls' errors. */
async function learnOwner() {
  let count = 0;
  const errorCodes = [];
  const writeUntilRedirected = async () => {
    for (const owner = getOwner(3300); getOwner(3300) === owner; ) {
      for (const batch of [cluster.multi(), cluster.pipeline()]) {
        const values = listValues(await batch.incr('b').incr('b').exec());
        if (values.at(-1) === 'NOTAPPLIED') errorCodes.push(values.at(-1));
        while (values.at(-1) === 'NOTAPPLIED') values.pop();
        if (values.some((value) => value !== ++count)) throw new Error(`got ${values} at ${count}`);
      }
    }
  };
  await writeUntilRedirected();
  await waitForMove();
  await writeUntilRedirected();
  return [...errorCodes, Number(await cluster.get('b')) === count ? 'OK' : 'wrong count'].join();
}

const scenarios = {
  stall: appendInStalledPipeline,

  /** After 2 s of relaying, the first write gets MOVED. */
  async stallBehindRedirection() {
    await cluster.get('b');
    await setTimeout(2_500);
    return appendInStalledPipeline();
  },

  /** The transaction is sent before the library has read the first write's MOVED. */
  async transactionBehindRedirection() {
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

  /** Both commands get MOVED. A replica read, which follows ASKING, arrives behind them. */
  async replicaReadBehindRedirection() {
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
    const output = listValues(await results).join(' ');
    await replicaRead;
    await waitForMove();
    return output;
  },

  delayRedirections: () => appendWithDelayedRedirections('123'),

  /** Another caller's refusal provokes ASKING between the second write's MOVED and the third write. */
  delayRedirectionsAcrossRefusal: () => appendWithDelayedRedirections('123', async () => {
    await cluster.set('c', 'x'.repeat(9 << 20)).catch(getErrorCode);
    await setTimeout(500);
    await cluster.set('c', 'x').catch(getErrorCode);
  }),

  /** The slot returns between the second write's MOVED and the third write's resend. */
  delayRedirectionsUntilReturn: () => appendWithDelayedRedirections('1234', waitForMove),

  /** Another caller's read takes the one failure behind the slot's return. */
  delayRedirectionsUntilOtherFailure: () => appendWithDelayedRedirections('123', async () => {
    await waitForMove();
    await new Promise((resolve) => cluster.refreshSlotsCache(resolve));
    await cluster.get('b').catch(getErrorCode);
  }),

  /** The former leader's last MOVED arrives between two replies of its successor. */
  async interleaveRedirections() {
    const deliverMoved = stallReplies(getSocket(3300));
    const results = appendDigits('1234').exec();
    await setTimeout(1_000);
    deliverMoved();
    await setTimeout(3_500);
    const deliverSuccessorReply = stallReplies(getSocket(0));
    for (const deliverReply of [deliverMoved, deliverMoved, deliverSuccessorReply, deliverMoved]) {
      deliverReply();
      await setTimeout(500);
    }
    setInterval(deliverSuccessorReply, 10);
    return listValues(await results).join(' ');
  },

  learnOwner,

  async blockingPopAfterReturn() {
    await cluster.rpush('b', 'x', 'y');
    await cluster.blpop('b', 1);
    await waitForMove();
    return (await cluster.blpop('b', 1))[1];
  },

  async blockingPop() {
    await cluster.rpush('b', 'x', 'y');
    const [, first] = await cluster.blpop('b', 1);
    await waitForMove();
    const errorCode = await cluster.blpop('b', 1).catch(getErrorCode);
    const [, second] = await cluster.blpop('b', 1);
    return `${first},${errorCode},${second}`;
  },
};

await Promise.all([cluster.get('a'), cluster.get('b')]);
await waitForMove();
console.log(await scenarios[process.argv[3]]().catch(String));
process.exit(0);
