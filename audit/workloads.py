"""What clients send. Each generator makes one step per iteration.

Most writes append a unique element to a string, so that its final value shows which writes
happened, how often and in which order.
"""

import itertools
import os
import random
import time

from . import keys, large_values

REGISTER_BYTE_COUNTS = [20_000, 70_000, 300_000, 600_000, 1_100_000, 2_500_000]

_serial_numbers = itertools.count()
_expiring_keys = []


def create_element():
    return f"{next(_serial_numbers):x},"


def create_list_command(key):
    return ["APPEND", key, create_element()] if random.random() < 0.5 else ["GET", key]


def run_lists(client):
    while True:
        yield client.run_command(*create_list_command(keys.choose_key("list")))


def run_reads(client):
    """Never blocks on a write, so a read is in flight whenever the leader is paused."""
    while True:
        yield client.run_command("GET", keys.choose_key("list"))


def run_pipelines(client):
    while True:
        pipeline_keys = [keys.choose_key("list") for _ in range(2)]
        commands = [create_list_command(random.choice(pipeline_keys)) for _ in range(12)]
        commands += [create_transaction(keys.choose_key("copy")) for _ in range(3)]
        yield client.run_pipeline(commands)


def run_tokens(client):
    """Repeats each write until it succeeds, and replays or misuses earlier tokens."""
    stream_id = os.urandom(16)
    sent_commands = []
    for number in itertools.count():
        sequenced_token = b"\x01" + stream_id + number.to_bytes(8, "big")
        token = random.choice([sequenced_token, os.urandom(8)]).decode("latin-1")
        key = keys.choose_key("list")
        sent_commands.append(["RJ.ONCE", key, token, "APPEND", key, create_element()])
        while not client.run_command(*sent_commands[-1]).is_successful:
            yield
        replay = random.choice(sent_commands[-500:])
        is_misuse = random.random() < 0.2
        yield client.run_command(*replay[:-1], create_element() if is_misuse else replay[-1])


def create_transaction(key):
    element = create_element()
    copy_keys = keys.list_copy_keys(key)
    command = ["RJ.TXN", key]
    for copy_key in copy_keys:
        command += ["DO", 3, "APPEND", copy_key, element]
    # INCR fails on a list, which must undo the appends.
    return command + ["DO", 2, "INCR" if random.random() < 0.2 else "RJ.VERSION", copy_keys[0]]


def run_transactions(client):
    while True:
        key = keys.choose_key("copy")
        element = create_element()
        appends = [["APPEND", copy_key, element] for copy_key in keys.list_copy_keys(key)]
        yield client.run_pipeline([["MULTI"], *appends, ["EXEC"]])
        yield client.run_command(*create_transaction(key))
        yield client.run_command("MGET", *keys.list_copy_keys(key))


def create_bulk_write(key):
    append = ["DO", 3, "APPEND", key, create_element()]
    padding = ["DO", 3, "SET", keys.choose_padding_key(key), large_values.PADDING_WORD]
    return ["RJ.TXN", key, *append, *padding]


def run_bulk_writes(client):
    """Each pipeline has 6.4 MB, and each of its writes an append that the checks see."""
    while True:
        yield client.run_pipeline([create_bulk_write(keys.choose_key("list")) for _ in range(64)])


def run_conditions(client):
    while True:
        key = keys.choose_key("list")
        watch, read = client.run_pipeline([["WATCH", key], ["GET", key]])
        if watch.is_successful and read.is_successful:
            yield client.run_pipeline([["MULTI"], ["APPEND", key, create_element()], ["EXEC"]])
        else:
            client.close()
        read = client.run_command("RJ.GET", key)
        if read.is_successful:
            condition = ["IF", key, "VERSION", read.reply[0] if read.reply else 0]
            client.run_command("RJ.TXN", key, *condition, "DO", 3, "APPEND", key, create_element())
        yield


def run_expiry(client):
    while True:
        key = f"{keys.choose_key('expiry')}:{next(_serial_numbers)}"
        _expiring_keys.append(key)
        yield client.run_command("SET", key, "x", "PX", random.choice([5, 30, 200, 1500]))
        for _ in range(6):
            age = int(random.expovariate(0.15)) % len(_expiring_keys)
            name = "PERSIST" if random.random() < 0.05 else "GET"
            yield client.run_command(name, _expiring_keys[-1 - age])


def create_window_step(prefix, step):
    """Step n adds row n and deletes the oldest, and does the same with the fields of a hash."""
    key = keys.format_window_key(prefix, step)
    oldest_key = keys.format_window_key(prefix, step - keys.WINDOW_ROW_COUNT)
    hash_key = keys.format_window_hash_key(prefix)
    transaction = ["RJ.TXN", key, "DO", 2, "DEL", oldest_key, "DO", 3, "SET", key, step]
    if step == 0:
        # A hash that has once exceeded 2 KiB is stored with a row for each field.
        transaction += ["DO", 4, "HSET", hash_key, oldest_key, "x" * 3000]
    transaction += ["DO", 4, "HSET", hash_key, key, step, "DO", 3, "HDEL", hash_key, oldest_key]
    return ["RJ.ONCE", key, f"{prefix}{step}", *transaction]


def run_window_writes(client):
    """Only one client may run this."""
    for step, prefix in ((n, p) for n in itertools.count() for p in keys.WINDOW_PREFIXES):
        while not client.run_command(*create_window_step(prefix, step)).is_successful:
            yield
        yield


def run_window_reads(client):
    for prefix in itertools.cycle(keys.WINDOW_PREFIXES):
        command = ["RJ.RANGE", prefix, "LIMIT", random.choice([1, 7, 100])]
        if random.random() < 0.5:
            bound = keys.format_window_key(prefix, random.randrange(keys.WINDOW_KEY_COUNT))
            command += ["AFTER", bound]
        yield client.run_command(*command, *random.choice([[], ["REVERSE"]]))
        yield client.run_command("HGETALL", keys.format_window_hash_key(prefix))


def create_register_read(key):
    return ["HGET", key, "field"] if key == keys.HASH_REGISTER_KEY else ["GET", key]


def create_register_write(key, byte_count):
    """Returns one of the commands that replace the value, or a transaction that must abort."""
    label = large_values.create_label(byte_count)
    is_hash = key == keys.HASH_REGISTER_KEY
    write = ["HSET", key, "field", label] if is_hash else ["SET", key, label]
    transaction = ["RJ.TXN", key, "DO", len(write), *write, "DO", 2]
    return random.choice(
        [write, write, ["RJ.ONCE", key, f"token-{label}", *write]]
        + [[*transaction, last_name, key] for last_name in ("RJ.VERSION", "RJ.VERSION", "INCR")]
    )


def run_register_writes(client):
    """Pipelines small requests around a large write, which none of them may overtake.

    It writes a few MiB/s, so that logs are compacted and rejoining needs snapshots.
    """
    while True:
        key = random.choice(keys.REGISTER_KEYS)
        large_write = create_register_write(key, random.choice(REGISTER_BYTE_COUNTS))
        commands = [large_write, create_register_write(key, 100), create_register_read(key)]
        commands.append(create_transaction(keys.choose_key("copy")))
        yield client.run_pipeline(random.sample(commands, len(commands)))
        time.sleep(0.2)


def run_register_reads(client):
    while True:
        yield client.run_command(*create_register_read(random.choice(keys.REGISTER_KEYS)))
        time.sleep(0.05)
