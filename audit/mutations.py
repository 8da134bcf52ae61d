"""Shows that each check can fail, by falsifying one detail of the run's own history."""

import copy

from . import keys
from .checks import CHECKS, expiry, pipelines, service, transactions
from .checks.model import Model

NOT_APPLIED = {"error": "NOTAPPLIED falsified"}


def find_request(model, name, condition=lambda request: True, phase="load"):
    for request in model.history.requests:
        if (request.command[0], request.phase) == (name, phase) and request.is_successful:
            if condition(request):
                return request
    raise LookupError(f"the history has no suitable {name} request in phase {phase}")


def find_list_read(model, phase="load"):
    def is_long_list(request):
        return ":list:" in request.command[1] and (request.reply or "").count(",") > 50

    return find_request(model, "GET", is_long_list, phase)


def lose_writes(model):
    find_list_read(model, "final").reply = None


def reject_applied_write(model):
    find_request(model, "APPEND", lambda request: request.reply != "QUEUED").reply = NOT_APPLIED


def duplicate_write(model):
    read = find_list_read(model, "final")
    read.reply += read.reply.partition(",")[0] + ","


def read_uncommitted_write(model):
    find_list_read(model).reply += "uncommitted,"


def read_stale_value(model):
    find_list_read(model).reply = None


def reorder_pipeline(model):
    first_appends = {}
    for append in model.appends:
        request = append.request
        if request.command[0] == "APPEND" and request.is_successful:
            first = first_appends.setdefault((request.start, append.key), request)
            if first is not request:
                first.command, request.command = request.command, first.command
                first.reply, request.reply = request.reply, first.reply
                return


def refuse_first_write(model):
    for writes in pipelines.list_pipelined_writes(model):
        if len(writes) > 1 and writes[-1].is_successful:
            writes[0].reply = NOT_APPLIED
            return


def change_replayed_reply(model):
    first = find_request(model, "RJ.ONCE", lambda request: request.command[3] == "APPEND")
    model.history.requests.append(copy.copy(first))
    first.reply += 1


def split_transaction(model):
    read = find_request(model, "MGET", lambda request: request.reply[0])
    read.reply = [None, *read.reply[1:]]


def ignore_watch(model):
    read, _ = transactions.list_watched_appends(model)[0]
    read.reply = (read.reply or "") + "other,"


def ignore_version_condition(model):
    def is_applied_condition(request):
        return request.command[2] == "IF" and request.command[5] != "0" and request.reply[0] == 1

    request = find_request(model, "RJ.TXN", is_applied_condition)
    request.command = [*request.command[:5], "0", *request.command[6:]]


def repeat_version(model):
    requests = filter(transactions.has_new_version, model.history.requests)
    request = [request for request in requests if request.phase == "load"][-1]
    request.reply = [1, [*request.reply[1][:-1], 1]]


def resurrect_key(model):
    for _, reads, _ in expiry.list_expiring_keys(model):
        if reads and reads[0].reply is None and reads[-1].start > reads[0].end:
            reads[-1].reply = "x"
            return


def expire_early(model):
    for write, reads, _ in expiry.list_expiring_keys(model):
        if reads and reads[0].end < write.start + int(write.command[-1]) / 2000 - 0.01:
            reads[0].reply = None
            return


def drop_page_row(model):
    request = find_request(model, "RJ.RANGE", lambda request: len(request.reply[1]) == 20)
    request.reply = [request.reply[0], request.reply[1][1:]]


def drop_hash_field(model):
    request = find_request(model, "HGETALL", lambda request: len(request.reply) == 40)
    request.reply = request.reply[2:]


def find_register_read(model, phase):
    def has_value(request):
        return request.command[1] == keys.STRING_REGISTER_KEYS[0] and request.reply is not None

    return find_request(model, "GET", has_value, phase)


def damage_large_value(model):
    find_register_read(model, "load").reply = "damaged bytes"


def restore_large_value(model):
    find_register_read(model, "final").reply = find_register_read(model, "load").reply


def truncate_backup(model):
    first_key = find_list_read(model).command[1]
    find_request(model, "GET", lambda r: r.command[1] == first_key, "restored").reply = None


def repeat_restored_version(model):
    first_request = find_request(model, "RJ.TXN", phase="first_restore")
    find_request(model, "RJ.TXN", phase="second_restore").reply = first_request.reply


def return_undocumented_error(model):
    find_request(model, "GET").reply = {"error": "CLUSTERDOWN falsified"}


def answer_without_proof(model):
    event = model.history.list_events("no_service")[-1]
    service.list_refused_requests(model, event)[0].reply = None


def change_observation(model):
    model.history.list_events("observation")[0]["actual"] = "falsified"


MUTATIONS = {
    "acknowledged_writes_survive": lose_writes,
    "rejected_writes_are_absent": reject_applied_write,
    "writes_apply_once": duplicate_write,
    "reads_return_committed_values": read_uncommitted_write,
    "real_time_order": read_stale_value,
    "pipeline_order": reorder_pipeline,
    "pipelines_have_no_holes": refuse_first_write,
    "token_replies": change_replayed_reply,
    "transactions_are_atomic": split_transaction,
    "watch": ignore_watch,
    "version_conditions": ignore_version_condition,
    "version_order": repeat_version,
    "versions_across_histories": repeat_restored_version,
    "expired_keys_stay_expired": resurrect_key,
    "keys_expire_on_time": expire_early,
    "range_pages": drop_page_row,
    "whole_hashes": drop_hash_field,
    "large_values_are_intact": damage_large_value,
    "large_value_order": restore_large_value,
    "backup_is_committed_prefix": truncate_backup,
    "documented_errors": return_undocumented_error,
    "no_service_without_proof": answer_without_proof,
    "observations": change_observation,
}


def is_mutation_detected(check_name, model):
    """Mutations replace replies, commands and events' values, which are put back afterwards."""
    history = model.history
    saved_requests = [(request, request.command, request.reply) for request in history.requests]
    saved_events = copy.deepcopy(history.events)
    MUTATIONS[check_name](model)
    is_detected = any(CHECKS[check_name](Model(history)))
    del history.requests[len(saved_requests) :]
    for request, command, reply in saved_requests:
        request.command, request.reply = command, reply
    history.events = saved_events
    return is_detected
