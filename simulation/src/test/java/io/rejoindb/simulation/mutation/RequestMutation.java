package io.rejoindb.simulation.mutation;

/** A defect in the request path, and an invariant that it breaks. */
enum RequestMutation {
  READ_NEEDS_NO_CONFIRMATION(
      "RepliesAreLinearizable",
      "ReadBarrier",
      "context.port().confirmRead(context.session(), this);",
      "onConfirmed(context.store().getAppliedIndex());"),
  REJECTED_READ_IS_FORGOTTEN("EveryRequestIsAnswered", "ReadBarrier", "finish(false);", ""),
  EVERY_WRITE_CLOSES_THE_CONNECTION(
      "EveryRequestIsAnswered",
      "RequestSequence",
      "hasEndedRefusal ? EARLIER_WRITE_ERROR : null",
      "EARLIER_WRITE_ERROR"),
  EVERY_REFUSAL_CLOSES_THE_CONNECTION(
      "EveryRequestIsAnswered", "pipeline.PipelineOrder", "!hasPaused", "true"),
  WRITE_PASSES_AN_UNREAD_REFUSAL(
      "PipelinesHaveNoHoles", "pipeline.PipelineOrder", "sequence.findUnreadRefusal(slot)", "null"),
  READ_PASSES_A_REDIRECTED_WRITE(
      "PipelinesKeepTheirOrder",
      "pipeline.PipelineOrder",
      "sequence.findUnreadRedirection(slot)",
      "null"),
  EXECUTOR_STARTS_BEFORE_APPLY(
      "EntriesExtendTheCommittedState",
      "WriteExecutor",
      "context.session().startIndex()",
      "context.store().getAppliedIndex()"),
  REPLY_PRECEDES_COMMIT(
      "RepliesAreLinearizable",
      "ProposalWindow",
      "uncommittedCount++;",
      "uncommittedCount++; proposal.reportResult(WriteResult.COMMITTED);"),
  UNKNOWN_WRITE_IS_REPEATED(
      "RefusedWritesNeverApply", "ProposalWindow", "WriteResult.UNKNOWN", "WriteResult.NOT_LEADER"),
  COMMITTED_WRITE_IS_REPEATED(
      "WritesApplyOnce", "WriteResult", "Request.Outcome.REPLIED", "Request.Outcome.NOT_LEADER"),
  OVERLAY_IS_RELEASED_AT_COMMIT(
      "RepliesAreLinearizable", "ProposalWindow", "appliedIndex.isAtLeast(index)", "true"),
  FETCHED_ROWS_NEVER_BECOME_STALE(
      "RepliesAreLinearizable", "RowFetcher", "window.getAppliedCount()", "Long.MAX_VALUE"),
  MISS_IS_NOT_ROLLED_BACK(
      "RepliesAreLinearizable", "TurnRunner", "keyspace.rollBackRequest();", ""),
  FORK_IGNORES_CONFLICTS(
      "RepliesAreLinearizable",
      "KeyspaceForks",
      "fork.valueSlots.get(RowKeys.getSlot(recordKey))",
      "false"),
  FORK_IGNORES_KEY_SET(
      "RepliesAreLinearizable", "KeyspaceForks", "affectsListing && fork.listsKeys", "false"),
  FORK_IGNORES_EXPIRY(
      "RepliesAreLinearizable",
      "KeyspaceFork",
      "result.earliestLiveExpiryTime <= metadata.clockMillis",
      "false"),
  FORK_RESERVES_NO_VERSIONS(
      "VersionsNeverRepeat",
      "KeyspaceForks",
      "parent.getMetadata().lastVersion += versionCount;",
      ""),
  FAILED_TRANSACTION_KEEPS_EFFECTS(
      "RepliesAreLinearizable", "KeyspaceWriter", "overlay.rollBack(savepoint);", ""),
  ROLLBACK_KEEPS_TOKEN(
      "RepliesAreLinearizable", "TokenTable", "undoLog.accept(stream.pendingRun::removeLast);", ""),
  TOKENS_STAY_ON_THEIR_LEADER(
      "RepliesAreLinearizable", "EntrySequence", "tokens.writePendingRows();", ""),
  TOKENS_END_WITH_THEIR_GENERATION(
      "RepliesAreLinearizable", "RetainedGenerations", "current == 0", "true"),
  READ_OVERTAKES_WRITE(
      "RepliesAreLinearizable", "RecordPipeline", "writes.touchesSlot(slot)", "false"),
  WRITE_OVERTAKES_READ("RepliesAreLinearizable", "RecordPipeline", "!reads.isEmpty()", "false"),
  WRITE_OVERTAKES_REFUSAL(
      "PipelinesHaveNoHoles", "RequestSequence", "number > firstRefusedNumber", "false"),
  WRITE_OVERTAKES_DEFERRAL(
      "PipelinesKeepTheirOrder", "RequestSequence", "number > firstDeferredNumber", "false"),
  DEFERRAL_IS_NOT_ROLLED_BACK(
      "RepliesAreLinearizable", "request.Request", "writer.rollBackRequest();", ""),
  WATCH_IGNORES_VERSIONS(
      "WatchedKeysAreUnchanged",
      "WatchSet",
      "keyspace.getVersion(watched.key()) != watched.version()",
      "false"),
  WATCH_IGNORES_TRANSIENT_KEYS(
      "WatchedKeysAreUnchanged", "WatchSet", "watched.version() == 0", "false"),
  CACHE_ADMITS_STALE_ROWS("RepliesAreLinearizable", "RowCache", "validFrom <= sequence", "true"),
  CACHE_MIXES_STATES(
      "RepliesAreLinearizable", "VersionRing", "versionSequence <= sequence", "true"),
  CACHED_KEY_LIST_MISSES_NEW_KEYS(
      "RepliesAreLinearizable", "KeyList", "keys.add(-index - 1, key);", ""),
  READ_EXPIRES_KEY_WITHOUT_ENTRY(
      "RepliesAreLinearizable",
      "KeyspaceReader",
      "throw new UnloggedExpiryException();",
      "return true;"),
  READ_IGNORES_AGREED_TIME(
      "RepliesAreLinearizable", "KeyspaceReader", "time.hasReached(expiryTime)", "false"),
  ENTRY_LOGS_THE_LATEST_TIME(
      "KeysNeverExpireEarly",
      "EntrySequence",
      "Math.max(metadata.clockMillis, entryTime.reachedMillis())",
      "entryTime.currentMillis()"),
  SWEEPER_MISSES_NEW_KEYS("ExpiredKeysAreDeleted", "ExpiryIndex", "includeKey(indexKey);", ""),
  STAGED_CHUNKS_OUTLIVE_THEIR_LEADER(
      "DeletedRecordsLeaveNoRows", "WriterState", "keyspace.getChunks().endStaging();", ""),
  FEED_OMITS_DELETIONS(
      "FeedReproducesTheStore",
      "BatchBuilder",
      "!changes.isEmpty()",
      "!changes.stream().allMatch(Change.Deletion.class::isInstance)"),
  FEED_REPEATS_ENTRIES(
      "FeedReproducesTheStore", "BatchBuilder", "start.position()", "start.stagingStart()"),
  STREAMED_REPLY_OMITS_OVERLAY(
      "RepliesAreLinearizable", "RowOverlay", "copy.addChange(row.change);", ""),
  CLOSED_CONNECTION_KEEPS_MEMORY(
      "ResourcesAreReleased", "request.Request", "abandonedReservation = reservation;", ""),
  REPLY_KEEPS_ITS_SNAPSHOT("ResourcesAreReleased", "ReplyResources", "pin.release();", ""),
  MOVE_ACQUIRE_PRECEDES_COMMIT_OF_RELEASE(
      "SlotsHaveOneOwner",
      "Exporter",
      "context.updateMove(frozen, keyspace -> SlotTransfers.releaseSlots(keyspace, frozen, state.keyCount()));",
      "context.updateMove(frozen, keyspace -> { SlotTransfers.releaseSlots(keyspace, frozen, state.keyCount());"
          + " context.sendRequest(frozen.peer(), new MoveRequest.Acquire(frozen), _ -> {}); });"),
  MOVE_RELEASES_ON_EARLIER_READY(
      "RepliesAreLinearizable",
      "Exporter",
      "stream = new CopyStream(context, current, state.position(), targetFormat, this);",
      "if (current.isUndecided() && state.readyFreezeNumber() > 0) { context.updateMove(current, keyspace ->"
          + " SlotTransfers.releaseSlots(keyspace, current.withStep(current.step(), state.readyFreezeNumber()), state.keyCount())); }"
          + " else { stream = new CopyStream(context, current, state.position(), targetFormat, this); }"),
  MOVE_IS_CHECKED_ONLY_WHEN_A_READ_ARRIVES(
      "RepliesAreLinearizable",
      "request.Request",
      "!isServedUnder(keyspace.getOwnership())",
      "isWrite && !this.isServedUnder(keyspace.getOwnership())"),
  MOVE_IS_CHECKED_ONLY_WHEN_A_WRITE_ARRIVES(
      "SlotsHaveOneOwner",
      "request.Request",
      "!isServedUnder(keyspace.getOwnership())",
      "!isWrite && !this.isServedUnder(keyspace.getOwnership())"),
  MOVE_OMITS_OPAQUE_TOKENS(
      "RepliesAreLinearizable",
      "Importer",
      "copy.batch().tokens()",
      "(copy.batch()).tokens().stream().filter(each -> each.token()[0] == 1).toList()"),
  MOVE_OMITS_SEQUENCED_TOKENS(
      "RepliesAreLinearizable",
      "TokenTable",
      "tokens.add(new StoredToken(token.array(), numbered.result));",
      ""),
  MOVE_OMITS_THE_VERSION_COUNTER(
      "VersionsNeverRepeat",
      "Importer",
      "SlotRows.raiseLastVersion(keyspace, batch.lastVersion());",
      ""),
  MOVE_DROPS_BEFORE_ACQUIRE(
      "MovesEnd",
      "Exporter",
      "sendRequest(new MoveRequest.Acquire(move), attempt);",
      "sendRequest(new MoveRequest.Acquire(move), attempt); startDrop(move);"),
  MOVE_STEP_IS_REPORTED_BEFORE_COMMIT(
      "MovesEnd",
      "MoveContext",
      "runAfterCommit(() -> onCommitted.accept(result));",
      "runAfterCommit(() -> {}); writer.execute(() -> onCommitted.accept(result));"),
  MOVE_OMITS_DELETIONS(
      "RepliesAreLinearizable",
      "RowBatchReader",
      "SlotRows.isRowOf(slots, key)",
      "value != null && SlotRows.isRowOf(slots, key)"),
  MOVE_TAKES_A_BATCH_AT_ANY_POSITION(
      "DeletedRecordsLeaveNoRows",
      "Importer",
      "!Objects.equals(copy.from(), ImportRows.readPosition(keyspace, move.id()))",
      "false"),

  MOVE_IS_IGNORED_BY_WATCH(
      "WatchedKeysAreUnchanged",
      "WatchSet",
      "!ownership.servesSlot(slot) || !ownership.getEpoch(slot).equals(watched.ownershipEpoch())",
      "false"),
  MOVE_IS_IGNORED_BY_A_FORCED_HISTORY(
      "SlotsHaveOneOwner", "MoveSession", "keyspace.startsHistory()", "false"),
  MOVE_BALLOT_IGNORES_RELEASED_ROWS(
      "NewestCopyIsServed",
      "AssignmentFunction",
      "move.hasCompleteRows()",
      "move.step() == SlotMove.Step.READY"),
  MOVE_FEED_CONTINUES_AFTER_LOST_ENTRIES(
      "FeedReproducesTheStore",
      "FeedRead",
      "readSnapshot(LogIndex.ZERO, snapshot -> resumeStream(cursor, snapshot));",
      "readSnapshot(LogIndex.ZERO, snapshot -> { var historyId = context.session().history().id();"
          + " var position = new io.rejoindb.consensus.model.LogPosition(context.session().term(), snapshot.getAppliedIndex());"
          + " resumeStream(cursor.historyId().equals(historyId) ? cursor : new FeedCursor.Stream(cursor.group(), cursor.streamRevision(),"
          + " historyId, position, Timeline.readLastMark(snapshot), position, cursor.slots(), cursor.copy()), snapshot); });"),
  MOVE_IS_A_CHANGE_IN_THE_FEED(
      "FeedReproducesTheStore",
      "RecordRows",
      "EntryAnnotation.Kind.TRANSFERRED",
      "EntryAnnotation.Kind.DELETED");

  final String invariant;
  private final String className;
  private final String original;
  private final String replacement;

  RequestMutation(String invariant, String className, String original, String replacement) {
    this.invariant = invariant;
    this.className = className;
    this.original = original;
    this.replacement = replacement;
  }

  String getScenarioName() {
    return name().startsWith("MOVE_") ? MutantRunner.SLOT_MOVES : MutantRunner.LEADER_CHANGES;
  }

  String getPropertyName() {
    return "rejoindb.mutation." + name();
  }

  /**
   * Returns a patch that takes effect while the system property {@link #getPropertyName} is true.
   */
  Patch createPatch() {
    return new Patch(className, original, replacement)
        .addCondition("Boolean.getBoolean(\"" + getPropertyName() + "\")");
  }
}
