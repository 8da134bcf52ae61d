// Uses the search commands of node-redis at the gateway in the last argument, in both protocols.
import assert from 'node:assert/strict';
import { setTimeout } from 'node:timers/promises';
import { createClient } from 'redis';

for (const RESP of [2, 3]) {
  const client = await createClient({ url: `redis://${process.argv.at(-1)}`, RESP }).connect();
  await client.ft.create(
    'node',
    { state: 'TAG', due: { type: 'NUMERIC', SORTABLE: true } },
    { ON: 'HASH', PREFIX: ['{a}', '{b}'] },
  );
  while ((await client.ft.info('node')).indexing) {
    await setTimeout(50);
  }
  const result = await client.ft.search('node', '@state:{new}', { SORTBY: 'due' });
  assert.equal(result.total, 2);
  assert.deepEqual(
    result.documents.map(({ id, value }) => `${id}=${value.due}`),
    ['{b}2=-1', '{a}1=5'],
  );
  const keys = await client.ft.searchNoContent('node', '@due:[0 +inf]');
  assert.deepEqual(keys.documents, ['{a}1']);
  assert.deepEqual([...(await client.ft._list())], ['node']);
  await client.ft.dropIndex('node');
  await client.close();
}
console.log('passed');
