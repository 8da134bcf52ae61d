package io.rejoindb.simulation.mutation;

/** A defect in the request path, and an invariant that it breaks. */
enum RequestMutation {
  READ_NEEDS_NO_CONFIRMATION(
      "RepliesAreLinearizable",
      "serving.ReadBarrier",
      "context.port().confirmRead(context.session(), this);",
      "onConfirmed(context.store().getAppliedIndex());"),
  REJECTED_READ_IS_FORGOTTEN("EveryRequestIsAnswered", "serving.ReadBarrier", "finish(false);", ""),
  EVERY_WRITE_CLOSES_THE_CONNECTION(
      "EveryRequestIsAnswered",
      "serving.RequestSequence",
      "hasEndedRefusal ? EARLIER_WRITE_ERROR : null",
      "EARLIER_WRITE_ERROR"),
  EVERY_REFUSAL_CLOSES_THE_CONNECTION(
      "EveryRequestIsAnswered", "server.frontend.PipelineRefusal", "!hasPaused", "true"),
  WRITE_PASSES_AN_UNREAD_REFUSAL(
      "PipelinesHaveNoHoles",
      "server.frontend.PipelineRefusal",
      "sequence.findUnreadRefusal(slot)",
      "null"),
  READ_PASSES_A_REDIRECTED_WRITE(
      "PipelinesKeepTheirOrder",
      "server.frontend.PipelineRefusal",
      "sequence.findUnreadRedirection(slot)",
      "null"),
  EXECUTOR_STARTS_BEFORE_APPLY(
      "EntriesExtendTheCommittedState",
      "serving.WriteExecutor",
      "context.session().startIndex()",
      "context.store().getAppliedIndex()"),
  REPLY_PRECEDES_COMMIT(
      "RepliesAreLinearizable",
      "serving.ProposalWindow",
      "uncommittedCount++;",
      "uncommittedCount++; proposal.reportResult(WriteResult.COMMITTED);"),
  UNKNOWN_WRITE_IS_REPEATED(
      "RefusedWritesNeverApply",
      "serving.ProposalWindow",
      "WriteResult.UNKNOWN",
      "WriteResult.NOT_LEADER"),
  COMMITTED_WRITE_IS_REPEATED(
      "WritesApplyOnce",
      "serving.WriteResult",
      "Request.Outcome.REPLIED",
      "Request.Outcome.NOT_LEADER"),
  OVERLAY_IS_RELEASED_AT_COMMIT(
      "RepliesAreLinearizable", "serving.ProposalWindow", "appliedIndex.isAtLeast(index)", "true"),
  FETCHED_ROWS_NEVER_BECOME_STALE(
      "RepliesAreLinearizable", "serving.RowFetcher", "window.getAppliedCount()", "Long.MAX_VALUE"),
  MISS_IS_NOT_ROLLED_BACK(
      "RepliesAreLinearizable", "serving.TurnRunner", "keyspace.rollBackRequest();", ""),
  FORK_IGNORES_CONFLICTS(
      "RepliesAreLinearizable",
      "keyspace.KeyspaceForks",
      "fork.valueSlots.get(RowKeys.getSlot(recordKey))",
      "false"),
  FORK_IGNORES_KEY_SET(
      "RepliesAreLinearizable",
      "keyspace.KeyspaceForks",
      "affectsListing && fork.listsKeys",
      "false"),
  FORK_IGNORES_EXPIRY(
      "RepliesAreLinearizable",
      "keyspace.KeyspaceFork",
      "result.earliestLiveExpiryTime <= metadata.clockMillis",
      "false"),
  FORK_RESERVES_NO_VERSIONS(
      "VersionsNeverRepeat",
      "keyspace.KeyspaceForks",
      "parent.getMetadata().lastVersion += versionCount;",
      ""),
  FAILED_TRANSACTION_KEEPS_EFFECTS(
      "RepliesAreLinearizable", "keyspace.KeyspaceWriter", "overlay.rollBack(savepoint);", ""),
  ROLLBACK_KEEPS_TOKEN(
      "RepliesAreLinearizable",
      "keyspace.TokenTable",
      "undoLog.accept(stream.pendingRun::removeLast);",
      ""),
  TOKENS_STAY_ON_THEIR_LEADER(
      "RepliesAreLinearizable", "keyspace.KeyspaceWriter", "tokens.writePendingRows();", ""),
  TOKENS_END_WITH_THEIR_GENERATION(
      "RepliesAreLinearizable", "keyspace.RetainedGenerations", "current == 0", "true"),
  READ_OVERTAKES_WRITE(
      "RepliesAreLinearizable", "serving.RecordPipeline", "writes.touchesSlot(slot)", "false"),
  WRITE_OVERTAKES_READ(
      "RepliesAreLinearizable", "serving.RecordPipeline", "!reads.isEmpty()", "false"),
  WRITE_OVERTAKES_REFUSAL(
      "PipelinesHaveNoHoles", "serving.RequestSequence", "number > firstRefusedNumber", "false"),
  WRITE_OVERTAKES_DEFERRAL(
      "PipelinesKeepTheirOrder",
      "serving.RequestSequence",
      "number > firstDeferredNumber",
      "false"),
  DEFERRAL_IS_NOT_ROLLED_BACK(
      "RepliesAreLinearizable", "serving.Request", "writer.rollBackRequest();", ""),
  WATCH_IGNORES_VERSIONS(
      "WatchedKeysAreUnchanged",
      "serving.WatchSet",
      "keyspace.getVersion(watched.key) != watched.version",
      "false"),
  WATCH_IGNORES_TRANSIENT_KEYS(
      "WatchedKeysAreUnchanged", "serving.WatchSet", "watched.version == 0", "false"),
  CACHE_ADMITS_STALE_ROWS(
      "RepliesAreLinearizable", "store.RowCache", "validFrom <= sequence", "true"),
  CACHE_MIXES_STATES(
      "RepliesAreLinearizable", "store.VersionRing", "versionSequence <= sequence", "true"),
  CACHED_KEY_LIST_MISSES_NEW_KEYS(
      "RepliesAreLinearizable", "store.KeyList", "keys.add(-index - 1, key);", ""),
  READ_EXPIRES_KEY_WITHOUT_ENTRY(
      "RepliesAreLinearizable",
      "keyspace.KeyspaceReader",
      "throw new UnloggedExpiryException();",
      "return true;"),
  READ_IGNORES_AGREED_TIME(
      "RepliesAreLinearizable", "keyspace.KeyspaceReader", "time.hasReached(expiryTime)", "false"),
  ENTRY_LOGS_THE_LATEST_TIME(
      "KeysNeverExpireEarly",
      "keyspace.KeyspaceWriter",
      "Math.max(metadata.clockMillis, entryTime.reachedMillis())",
      "entryTime.currentMillis()"),
  SWEEPER_MISSES_NEW_KEYS(
      "ExpiredKeysAreDeleted", "keyspace.ExpiryIndex", "includeKey(indexKey);", ""),
  STAGED_CHUNKS_OUTLIVE_THEIR_LEADER(
      "DeletedRecordsLeaveNoRows", "serving.WriterState", "keyspace.getChunks().endStaging();", ""),
  MIGRATION_DAMAGES_CHUNKS(
      "RepliesAreLinearizable",
      "keyspace.LegacyFormat",
      "chunk.content",
      "new byte[chunk.content.length]"),
  FEED_OMITS_DELETIONS(
      "FeedReproducesTheStore",
      "feed.BatchBuilder",
      "!changes.isEmpty()",
      "!changes.stream().allMatch(Change.Deletion.class::isInstance)"),
  FEED_REPEATS_ENTRIES(
      "FeedReproducesTheStore", "feed.BatchBuilder", "start.position()", "start.stagingStart()"),
  STREAMED_REPLY_OMITS_OVERLAY(
      "RepliesAreLinearizable", "store.RowOverlay", "copy.addChange(row.change);", ""),
  CLOSED_CONNECTION_KEEPS_MEMORY(
      "ResourcesAreReleased", "serving.Request", "abandonedReservation = reservation;", ""),
  REPLY_KEEPS_ITS_SNAPSHOT("ResourcesAreReleased", "keyspace.ReplyResources", "pin.release();", ""),
  MOVE_ACQUIRE_PRECEDES_COMMIT_OF_RELEASE(
      "SlotsHaveOneOwner",
      "moves.Exporter",
      "context.updateMove(frozen, keyspace -> SlotTransfers.releaseSlots(keyspace, frozen, state.keyCount()));",
      "context.updateMove(frozen, keyspace -> { SlotTransfers.releaseSlots(keyspace, frozen, state.keyCount());"
          + " context.sendRequest(frozen.peer(), new MoveRequest.Acquire(frozen), _ -> {}); });"),
  MOVE_RELEASES_ON_EARLIER_READY(
      "RepliesAreLinearizable",
      "moves.Exporter",
      "stream = new CopyStream(context, current, state.position(), this);",
      "if (current.isUndecided() && state.readyFreezeNumber() > 0) { context.updateMove(current, keyspace ->"
          + " SlotTransfers.releaseSlots(keyspace, current.withStep(current.step(), state.readyFreezeNumber()), state.keyCount())); }"
          + " else { stream = new CopyStream(context, current, state.position(), this); }"),
  MOVE_IS_CHECKED_ONLY_WHEN_A_READ_ARRIVES(
      "RepliesAreLinearizable",
      "serving.Request",
      "!isServedUnder(keyspace.getOwnership())",
      "isWrite && !this.isServedUnder(keyspace.getOwnership())"),
  MOVE_IS_CHECKED_ONLY_WHEN_A_WRITE_ARRIVES(
      "SlotsHaveOneOwner",
      "serving.Request",
      "!isServedUnder(keyspace.getOwnership())",
      "!isWrite && !this.isServedUnder(keyspace.getOwnership())"),
  MOVE_OMITS_OPAQUE_TOKENS(
      "RepliesAreLinearizable",
      "moves.Importer",
      "copy.batch().tokens()",
      "(copy.batch()).tokens().stream().filter(each -> each.token()[0] == 1).toList()"),
  MOVE_OMITS_SEQUENCED_TOKENS(
      "RepliesAreLinearizable",
      "keyspace.TokenTable",
      "tokens.add(new StoredToken(token.array(), numbered.result));",
      ""),
  MOVE_OMITS_THE_VERSION_COUNTER(
      "VersionsNeverRepeat",
      "moves.Importer",
      "SlotRows.raiseLastVersion(keyspace, batch.lastVersion());",
      ""),
  MOVE_DROPS_BEFORE_ACQUIRE(
      "MovesEnd",
      "moves.Exporter",
      "sendRequest(new MoveRequest.Acquire(move), attempt);",
      "sendRequest(new MoveRequest.Acquire(move), attempt); startDrop(move);"),
  MOVE_STEP_IS_REPORTED_BEFORE_COMMIT(
      "MovesEnd",
      "moves.MoveContext",
      "runAfterCommit(() -> onCommitted.accept(result));",
      "runAfterCommit(() -> {}); writer.execute(() -> onCommitted.accept(result));"),
  MOVE_OMITS_DELETIONS(
      "RepliesAreLinearizable",
      "moves.RowBatchReader",
      "SlotRows.isRowOf(slots, key)",
      "value != null && SlotRows.isRowOf(slots, key)"),
  MOVE_TAKES_A_BATCH_AT_ANY_POSITION(
      "DeletedRecordsLeaveNoRows",
      "moves.Importer",
      "!Objects.equals(copy.from(), ImportRows.readPosition(keyspace, move.id()))",
      "false"),

  MOVE_IS_IGNORED_BY_WATCH(
      "WatchedKeysAreUnchanged",
      "serving.WatchSet",
      "!ownership.servesSlot(slot) || ownership.getEpoch(slot) != watched.ownershipEpoch",
      "false"),
  MOVE_IS_IGNORED_BY_A_FORCED_HISTORY(
      "SlotsHaveOneOwner", "moves.MoveSession", "keyspace.startsHistory()", "false"),
  MOVE_CLAIM_DOES_NOT_ASK_A_LOST_GROUP(
      "SlotsHaveOneOwner",
      "moves.GroupSurvey",
      "return skippedGroups.contains(group);",
      "return skippedGroups.contains(group) || (!context.claimedSlots.isEmpty() && isLost.test(group));"),
  MOVE_CONFIRMATION_IGNORES_NEWER_ROWS(
      "NewestCopyIsServed",
      "moves.OwnershipConfirmer",
      "isReady || move.step() == SlotMove.Step.RELEASED",
      "isReady"),
  MOVE_CLAIM_IGNORES_NEWER_ROWS(
      "NewestCopyIsServed", "moves.SlotAdopter", "isOlder.negate()", "_ -> true"),
  MOVE_FEED_CONTINUES_AFTER_LOST_ENTRIES(
      "FeedReproducesTheStore",
      "serving.FeedRead",
      "readSnapshot(LogIndex.ZERO, snapshot -> resumeStream(cursor, snapshot));",
      "readSnapshot(LogIndex.ZERO, snapshot -> { var historyId = context.session().history().id();"
          + " var position = new io.rejoindb.consensus.model.LogPosition(context.session().term(), snapshot.getAppliedIndex());"
          + " resumeStream(cursor.historyId().equals(historyId) ? cursor : new FeedCursor.Stream(cursor.group(), cursor.streamRevision(),"
          + " historyId, position, Timeline.readLastMark(snapshot), position, cursor.slots(), cursor.copy()), snapshot); });"),
  MOVE_IS_A_CHANGE_IN_THE_FEED(
      "FeedReproducesTheStore",
      "keyspace.SlotRows",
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
    String qualifiedName = className.startsWith("server.") ? className : "records." + className;
    return new Patch(qualifiedName, original, replacement)
        .addCondition("Boolean.getBoolean(\"" + getPropertyName() + "\")");
  }
}
