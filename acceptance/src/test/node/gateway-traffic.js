// Usage: gateway-traffic.js ioredis|node-redis HOST:PORT
// Increments counters without awaiting each call, with default settings, until its input ends.
// Exits with an error at the first failed call or unexpected value. See GatewayLibrariesTest.
import assert from 'node:assert/strict';
import { setImmediate, setTimeout } from 'node:timers/promises';
import Redis from 'ioredis';
import { createClient } from 'redis';

const [library, address] = process.argv.slice(2);
const url = `redis://${address}`;
const isIoredis = library === 'ioredis';
const client = isIoredis ? new Redis(url) : await createClient({ url }).connect();
const keys = ['a', 'b', 'c', 'd'].map((tag) => `{${tag}}:${library}`);
let isRunning = true;
process.stdin.on('end', () => (isRunning = false)).resume();

async function incrementInTransaction(key) {
  const replies = await client.multi().incr(key).exec();
  return isIoredis ? replies[0][1] : replies[0];
}

let count = 0;
while (isRunning) {
  const checks = [];
  for (let step = 0; step < 10; step++) {
    const expected = ++count;
    for (const key of keys) {
      const result = step === 5 ? incrementInTransaction(key) : client.incr(key);
      checks.push(result.then((value) => assert.equal(value, expected, key)));
    }
    const values = isIoredis ? client.mget(keys) : client.mGet(keys);
    checks.push(values.then((texts) => assert.deepEqual(texts, keys.map(() => `${expected}`))));
    await setImmediate();
  }
  await Promise.all(checks);
  await setTimeout(5);
}
await client.quit();
