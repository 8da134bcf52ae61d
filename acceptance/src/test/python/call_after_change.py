"""Usage: python call_after_change.py CALL HOST:PORT

Sets the key "b" to 1 through redis-py, and prints "ready". After a line of standard input, which
follows a change of the cluster, it prints the result or the error of the function named CALL.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from redis.cluster import RedisCluster
from redis.connection import Connection


def count_keys(client: RedisCluster) -> int:
    return len(list(client.scan_iter()))


def read_stream(client: RedisCluster) -> object:
    """The stream is in another group than the key "b"."""
    return client.xread({"a": 0})


def set_and_get(client: RedisCluster) -> int:
    """Lets another thread update the slot map between the routing of a pipeline's two commands."""

    class InterleavingKey(str):
        def encode(self, *arguments: str) -> bytes:
            with ThreadPoolExecutor() as executor:
                executor.submit(client.get, "b").result()
            return super().encode(*arguments)

    return int(client.pipeline().set("b", 2).get(InterleavingKey("b")).execute()[1])


def append_in_stalled_pipeline(client: RedisCluster) -> str:
    """Stalls behind each command, of which the second is refused. Returns the length that results."""
    send_packed_command = Connection.send_packed_command

    def send_with_stalls(connection: Connection, _chunks: list[bytes], *_: bool) -> None:
        Connection.send_packed_command = send_packed_command
        for command in commands:
            connection.send_command(*command, check_health=False)
            time.sleep(0.2)

    commands = [("APPEND", "b", "x" * length) for length in (1, (8 << 20) + 1, 10, 10, 10, 10, 10, 10)]
    pipeline = client.pipeline()
    for command in commands:
        pipeline.execute_command(*command)
    Connection.send_packed_command = send_with_stalls
    try:
        return repr(pipeline.execute())
    except Exception:
        return f"failed, length {client.strlen('b')}"


call = {each.__name__: each for each in (count_keys, read_stream, set_and_get, append_in_stalled_pipeline)}[sys.argv[1]]
host, port = sys.argv[2].split(":")
cluster_client = RedisCluster(host, int(port), reinitialize_steps=0)
cluster_client.set("b", 1)
if call is read_stream:
    cluster_client.set_default_node(cluster_client.get_node(host, int(port)))
print("ready", flush=True)
sys.stdin.readline()
try:
    print(call(cluster_client), flush=True)
except Exception as error:
    print(repr(error), flush=True)
