"""Key names. Every key is in group 0 of two groups."""

import binascii
import random
import time

_RESERVED_TAG, *_TAGS = [
    f"{{{tag}}}" for tag in range(32) if binascii.crc_hqx(b"%d" % tag, 0) % 16384 < 8192
]
# One window is in the busiest partition. The other's is small enough to be cached whole.
WINDOW_PREFIXES = [f"{tag}:window:" for tag in (_TAGS[0], _RESERVED_TAG)]
WINDOW_ROW_COUNT = 20
WINDOW_KEY_COUNT = 200
STRING_REGISTER_KEYS = [f"{tag}:register:{index}" for tag in _TAGS[:2] for index in range(2)]
HASH_REGISTER_KEY = f"{_TAGS[0]}:register:hash"
REGISTER_KEYS = [*STRING_REGISTER_KEYS, HASH_REGISTER_KEY]
_PADDING_KEYS_PER_TAG = 100


def choose_key(kind):
    """Most keys are of the present second and of the first tag, so a few are hot and short."""
    second = int(time.monotonic() - random.expovariate(1))
    return f"{_TAGS[int(random.expovariate(0.7)) % len(_TAGS)]}:{kind}:{second}"


def choose_padding_key(key):
    """Returns a key in the slot of `key`."""
    return f"{key.partition(':')[0]}:padding:{random.randrange(_PADDING_KEYS_PER_TAG)}"


def list_copy_keys(key):
    """Returns the keys that every transaction on `key` changes together."""
    return [f"{key}:{index}" for index in range(3)]


def format_window_key(prefix, step):
    """Steps use the keys in a scattered order, so new rows land among deleted ones."""
    return f"{prefix}{step * 37 % WINDOW_KEY_COUNT:03}"


def format_window_hash_key(prefix):
    """The hash has a field for each row of the window, and is outside its range."""
    return f"{prefix[:-1]}-hash"
