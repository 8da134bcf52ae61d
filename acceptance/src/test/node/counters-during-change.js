// Usage: node counters-during-change.js HOST:PORT
//
// Increments counters in pipelines of ioredis, and prints "ready". After a line of standard input,
// it prints "OK" or the first wrong result.
import { Cluster } from 'ioredis';

const CALLER_COUNT = 8;
const PIPELINE_LENGTH = 4;

const [host, port] = process.argv[2].split(':');
const cluster = new Cluster([{ host, port: Number(port) }], { slotsRefreshInterval: 1000 });
let hasChangeEnded = false;
process.stdin.once('data', () => { hasChangeEnded = true; });

async function checkCounter(key) {
  for (let lastValue = 0; !hasChangeEnded; lastValue += PIPELINE_LENGTH) {
    const results = await cluster.pipeline(Array(PIPELINE_LENGTH).fill(['incr', key])).exec();
    if (results.some(([, value], index) => value !== lastValue + 1 + index)) {
      return `${key} got ${results.map(([error, value]) => error ?? value)} after ${lastValue}`;
    }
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
