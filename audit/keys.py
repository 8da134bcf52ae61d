"""Key names. Every key is in group 0 of two groups."""

import binascii
import random
import time

_TAGS = [f"{{{tag}}}" for tag in range(32) if binascii.crc_hqx(b"%d" % tag, 0) % 16384 < 8192]
WINDOW_PREFIX = f"{_TAGS[0]}:window:"
WINDOW_ROW_COUNT = 20
WINDOW_KEY_COUNT = 200


def choose_key(kind):
    """Most keys are of the present second and of the first tag, so a few are hot and short."""
    second = int(time.monotonic() - random.expovariate(1))
    return f"{_TAGS[int(random.expovariate(0.7)) % len(_TAGS)]}:{kind}:{second}"


def list_copy_keys(key):
    """Returns the keys that every transaction on `key` changes together."""
    return [f"{key}:{index}" for index in range(3)]


def format_window_key(step):
    """Steps use the keys in a scattered order, so new rows land among deleted ones."""
    return f"{WINDOW_PREFIX}{step * 37 % WINDOW_KEY_COUNT:03}"
