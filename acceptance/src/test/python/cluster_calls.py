"""Usage: python cluster_calls.py HOST:PORT

Runs the function that each line of standard input names, and prints its result or its error.
The client reads from replicas, and takes its seeds from the slot map.
"""

import sys

from redis.cluster import LoadBalancingStrategy, RedisCluster

KEY_OF_EACH_GROUP = ("b", "a")

host, port = sys.argv[1].split(":")
client = RedisCluster(host, int(port), reinitialize_steps=0, load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN)


def set_keys() -> bool:
    return all(client.set(key, 1) for key in KEY_OF_EACH_GROUP)


def reload_and_count_keys() -> int:
    """The recipe of docs/clients.md."""
    client.nodes_manager.initialize()
    return len(set(client.scan_iter()))


def check_pipeline_order(key: str) -> bool:
    pipeline = client.pipeline().set(key, 1).get(key)
    pipeline.delete(key)
    return pipeline.execute() == [True, b"1", 1]


def count_reordered_pipelines() -> int:
    return sum(not check_pipeline_order(key) for key in KEY_OF_EACH_GROUP * 6)


def count_seeds() -> int:
    return len(client.nodes_manager.startup_nodes)


for line in sys.stdin:
    try:
        print(globals()[line.strip()](), flush=True)
    except Exception as error:
        print(repr(error), flush=True)
