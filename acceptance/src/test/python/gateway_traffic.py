"""Usage: gateway_traffic.py HOST:PORT

Increments counters in pipelines and transactions, with default settings, until its input ends.
Fails at the first error or unexpected value. See GatewayLibrariesTest.
"""

import select
import sys

import redis

client = redis.Redis.from_url(f"redis://{sys.argv[1]}")
keys = [f"{{{tag}}}:redis-py" for tag in "abcd"]


def increment_watched_key(pipeline, key):
    value = int(pipeline.get(key))
    pipeline.multi()
    pipeline.set(key, value + 1)


count = 0
while not select.select([sys.stdin], [], [], 0.005)[0]:
    pipeline = client.pipeline(transaction=False)
    expected = []
    for _ in range(10):
        count += 1
        for key in keys:
            pipeline.incr(key)
        pipeline.mget(keys)
        expected += [count] * len(keys) + [[str(count).encode()] * len(keys)]
    replies = pipeline.execute()
    assert replies == expected, (replies, expected)
    count += 1
    for key in keys:
        client.transaction(lambda pipeline: increment_watched_key(pipeline, key), key)
