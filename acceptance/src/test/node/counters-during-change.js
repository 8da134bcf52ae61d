// Usage: node counters-during-change.js HOST:PORT
//
// Increments counters in pipelines of ioredis, and prints "ready". After a line of standard input,
// it prints "OK" or the first wrong result.
import { Cluster } from 'ioredis';

const CALLER_COUNT = 8;
const PIPELINE_LENGTH = 4;
const MAX_ABORT_COUNT = 6; // One for each slot move

const [host, port] = process.argv[2].split(':');
const cluster = new Cluster([{ host, port: Number(port) }], { slotsRefreshInterval: 1000 });
let hasChangeEnded = false;
process.stdin.once('data', () => { hasChangeEnded = true; });

const isAbort = (error) => /Please report this/.test(error?.message);

async function checkCounter(key) {
  let abortCount = 0;
  for (let lastValue = 0; !hasChangeEnded;) {
    const results = await cluster.pipeline(Array(PIPELINE_LENGTH).fill(['incr', key])).exec();
    // An abort of the connection fails the rest of a pipeline, none of which may be applied.
    const applied = results.slice(0, results.findLastIndex(([error]) => !isAbort(error)) + 1);
    abortCount += applied.length < PIPELINE_LENGTH ? 1 : 0;
    if (applied.some(([, value], index) => value !== lastValue + 1 + index) || abortCount > MAX_ABORT_COUNT) {
      return `${key} got ${results.map(([error, value]) => error ?? value)} after ${lastValue}`;
    }
    lastValue += applied.length;
  }
  return null;
}

cluster.once('ready', async () => {
  console.log('ready');
  const keys = Array.from({ length: CALLER_COUNT }, (_, index) => `{${'ab'[index % 2]}}${index}`);
  const results = await Promise.all(keys.map(checkCounter));
  console.log(results.find(Boolean) ?? 'OK');
  process.exit(0);
});
