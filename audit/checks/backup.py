"""A restored group is a committed prefix, with every write acknowledged before the backup."""

from .lists import list_applied_writes


def check_prefix(model):
    backup_start = model.history.list_events("backup")[0]["time"]
    restored_lengths = {}
    for read in model.restored_reads:
        restored_lengths[read.key] = len(read.value)
        if not model.final_values[read.key].startswith(read.value):
            yield f"the value is not a prefix of the final one: {read.request}"
    writes = list_applied_writes(model)
    included_starts = [start for key, size, start, _, _ in writes if size <= restored_lengths[key]]
    cut_time = max([backup_start, *included_starts])
    for key, length, _, end, request in writes:
        if length > restored_lengths[key] and end < cut_time:
            yield f"the backup lacks {request}, which ended before it or one of its writes started"
