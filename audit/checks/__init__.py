"""Each check takes a Model of the history, and yields a description of every violation."""

from . import backup, expiry, histories, lists, registers, service, tokens, transactions, window

CHECKS = {
    "acknowledged_writes_survive": lists.check_acknowledged_writes,
    "rejected_writes_are_absent": lists.check_rejected_writes,
    "writes_apply_once": lists.check_duplicates,
    "reads_return_committed_values": lists.check_read_values,
    "real_time_order": lists.check_real_time_order,
    "pipeline_order": lists.check_pipeline_order,
    "token_replies": tokens.check_token_replies,
    "transactions_are_atomic": transactions.check_atomicity,
    "watch": transactions.check_watch,
    "version_conditions": transactions.check_version_conditions,
    "version_order": transactions.check_version_order,
    "versions_across_histories": histories.check_versions,
    "expired_keys_stay_expired": expiry.check_resurrection,
    "keys_expire_on_time": expiry.check_expiry_times,
    "range_pages": window.check_pages,
    "whole_hashes": window.check_hashes,
    "large_values_are_intact": registers.check_integrity,
    "large_value_order": registers.check_order,
    "backup_is_committed_prefix": backup.check_prefix,
    "documented_errors": service.check_error_prefixes,
    "no_service_without_proof": service.check_refusals,
    "observations": service.check_observations,
}
