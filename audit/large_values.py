"""Large values. The history holds a short label, and only the socket sees the whole value."""

import itertools
import random

LABEL_PREFIX = "large-value:"
MAXIMUM_BYTE_COUNT = 8 << 20
# Stands for one incompressible value that is never read, and too short to be stored in chunks.
PADDING_WORD = "padding-value"
PADDING_BYTE_COUNT = 100_000
_PADDING_VALUE = random.randbytes(PADDING_BYTE_COUNT).decode("latin-1")
_serial_numbers = itertools.count()


def create_label(byte_count):
    return f"{LABEL_PREFIX}{next(_serial_numbers)}:{byte_count}"


def is_label(word):
    return isinstance(word, str) and word.startswith(LABEL_PREFIX)


def expand_word(word):
    """Returns the value of PADDING_WORD or a label (itself and pseudorandom bytes), or `word`."""
    if word == PADDING_WORD:
        return _PADDING_VALUE
    if not is_label(word):
        return word
    padding = random.Random(word).randbytes(int(word.rpartition(":")[2]) - len(word) - 1)
    return f"{word} {padding.decode('latin-1')}"


def abbreviate_reply(reply):
    """Returns the label of an intact value, and a description of a damaged one."""
    if not is_label(reply):
        return reply
    label = reply[:64].partition(" ")[0]
    return label if reply == expand_word(label) else f"{len(reply)} damaged bytes of {label}"
