// Usage: queue-and-lock.js HOST:PORT
// Runs a BullMQ queue, a consumer group and a redlock until its input ends, and prints one line for each event.
// Exits with an error at the first failed call. QueueAndLockTest checks the events.
import assert from 'node:assert/strict';
import { setTimeout } from 'node:timers/promises';
import { Queue, Worker } from 'bullmq';
import Redis from 'ioredis';
import Redlock from 'redlock';

// No lock may expire during a fault, or a job would rightly run twice.
const LOCK_MILLIS = 300_000;
const connect = () => new Redis(`redis://${process.argv[2]}`, { maxRetriesPerRequest: null });
let isRunning = true;
process.stdin.on('end', () => (isRunning = false)).resume();

function throwError(error) {
  throw error;
}

async function runJobs() {
  const queue = new Queue('dispatch', { connection: connect() }).on('error', throwError);
  for (let count = 0; count < 3; count++) {
    const options = { connection: connect(), lockDuration: LOCK_MILLIS };
    new Worker('dispatch', async (job) => console.log(`processed ${job.data}`), options).on('error', throwError);
  }
  let jobCount = 0;
  while (isRunning) {
    const number = ++jobCount;
    await queue.add('ship', number, { delay: number % 5 === 0 ? 50 : 0, priority: number % 3 });
    console.log(`added ${number}`);
    await setTimeout(5);
  }
  while ((await queue.getCompletedCount()) < jobCount) {
    await setTimeout(20);
  }
}

async function runConsumerGroup() {
  const producer = connect();
  await producer.xgroup('CREATE', 'events', 'workers', '0', 'MKSTREAM');
  let acknowledgedCount = 0;
  async function consumeEntries(name) {
    const client = connect();
    for (;;) {
      const reply = await client.xreadgroup('GROUP', 'workers', name, 'COUNT', 3, 'BLOCK', 1000, 'STREAMS', 'events', '>');
      for (const [id, [, number]] of reply?.[0][1] ?? []) {
        console.log(`delivered ${number}`);
        assert.equal(await client.xack('events', 'workers', id), 1);
        acknowledgedCount++;
      }
    }
  }
  ['first', 'second', 'third'].forEach(consumeEntries);
  let entryCount = 0;
  while (isRunning) {
    await producer.xadd('events', '*', 'number', ++entryCount);
    console.log(`appended ${entryCount}`);
    await setTimeout(5);
  }
  while (acknowledgedCount < entryCount) {
    await setTimeout(20);
  }
  assert.equal(await producer.xlen('events'), entryCount);
  assert.equal((await producer.xpending('events', 'workers'))[0], 0);
}

// The read and the write are separate commands, so only the lock prevents a lost update.
async function incrementUnderLock() {
  const client = connect();
  const redlock = new Redlock([client], { retryCount: -1, retryDelay: 5, retryJitter: 5 });
  redlock.on('clientError', throwError);
  while (isRunning) {
    const lock = await redlock.lock('lock', LOCK_MILLIS);
    const count = Number(await client.get('counter')) + 1;
    await client.set('counter', count);
    console.log(`locked ${count}`);
    await lock.unlock();
    await setTimeout(5);
  }
}

await Promise.all([runJobs(), runConsumerGroup(), incrementUnderLock(), incrementUnderLock(), incrementUnderLock()]);
process.exit(0);
