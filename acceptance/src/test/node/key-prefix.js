// Usage: node key-prefix.js HOST:PORT
// Prints "ready". After a line on standard input, it sets a key with ioredis and a keyPrefix,
// overwrites it in RJ.TXN, and prints its value.
import { once } from 'node:events';
import { Cluster } from 'ioredis';

const [host, port] = process.argv[2].split(':');
const client = new Cluster([{ host, port: Number(port) }], { keyPrefix: 'shop:' });
await client.set('{b}', 'first');
console.log('ready');
await once(process.stdin, 'data');

await client.call('RJ.TXN', '{b}', 'DO', 3, 'SET', '{b}', 'second');
console.log(await client.get('{b}'));
process.exit(0);
