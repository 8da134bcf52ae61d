"""Usage: python call_after_change.py CALL HOST:PORT

Sets the key "b" to 1 through redis-py, and prints "ready". After a line of standard input, which
follows a change of the cluster, it prints the result or the error of the function named CALL.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from redis.cluster import RedisCluster


def count_keys(client: RedisCluster) -> int:
    return len(list(client.scan_iter()))


def set_and_get(client: RedisCluster) -> int:
    """Lets another thread update the slot map between the routing of a pipeline's two commands."""

    class InterleavingKey(str):
        def encode(self, *arguments: str) -> bytes:
            with ThreadPoolExecutor() as executor:
                executor.submit(client.get, "b").result()
            return super().encode(*arguments)

    return int(client.pipeline().set("b", 2).get(InterleavingKey("b")).execute()[1])


call = {each.__name__: each for each in (count_keys, set_and_get)}[sys.argv[1]]
host, port = sys.argv[2].split(":")
cluster_client = RedisCluster(host, int(port), reinitialize_steps=0)
cluster_client.set("b", 1)
print("ready", flush=True)
sys.stdin.readline()
try:
    print(call(cluster_client), flush=True)
except Exception as error:
    print(repr(error), flush=True)
