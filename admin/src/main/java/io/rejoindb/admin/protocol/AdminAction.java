package io.rejoindb.admin.protocol;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.Settings;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.RebuildRequest;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.RequiredLog;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.consensus.status.RequestResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request to one core that only the administrator may make. Its fields are the JSON body. */
public sealed interface AdminAction {
  /** The action types by the last segment of their path. */
  Map<String, Class<? extends AdminAction>> TYPES_BY_NAME =
      Map.ofEntries(
          Map.entry("install-plan", InstallPlan.class),
          Map.entry("activate-plan", ActivatePlan.class),
          Map.entry("declare-lost", DeclareLost.class),
          Map.entry("force-recover", ForceRecover.class),
          Map.entry("create-base-log", CreateBaseLog.class),
          Map.entry("restore-log", RestoreLog.class),
          Map.entry("transfer-leadership", TransferLeadership.class),
          Map.entry("replace-member", ReplaceMember.class),
          Map.entry("update-group", UpdateGroup.class),
          Map.entry("move-slots", MoveSlots.class),
          Map.entry("abort-move", AbortMove.class),
          Map.entry("read-catalog", ReadCatalog.class),
          Map.entry("merge-catalog", MergeCatalog.class),
          Map.entry("ballot", BallotStep.class));

  /** Runs the action; only the core's thread may call this. */
  RequestResult applyTo(Replica replica);

  default String getName() {
    return TYPES_BY_NAME.entrySet().stream()
        .filter(entry -> entry.getValue().isInstance(this))
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  /** See {@link Replica#installPlan}. */
  record InstallPlan(HistoryId historyId, Membership membership) implements AdminAction {
    public InstallPlan {
      requireNonNull(historyId, "history_id is missing");
      for (Seat seat : requireNonNull(membership, "membership is missing").seats()) {
        requireNonNull(seat.name(), "a seat's name is missing");
        requireNonNull(seat.kind(), "a seat's kind is missing");
        requireNonNull(seat.role(), "a seat's role is missing");
        if (seat.generation() != null) {
          requireNonNull(seat.generation().id(), "a seat's generation id is missing");
        }
      }
    }

    @Override
    public RequestResult applyTo(Replica replica) {
      return replica.installPlan(new BootstrapPlan(historyId, membership));
    }
  }

  /** See {@link Replica#activatePlan}. */
  record ActivatePlan(HistoryId historyId) implements AdminAction {
    public ActivatePlan {
      requireNonNull(historyId, "history_id is missing");
    }

    @Override
    public RequestResult applyTo(Replica replica) {
      return replica.activatePlan(historyId);
    }
  }

  /**
   * See {@link Replica#declareLost}.
   *
   * @param recipient the generation of the process that the sender has observed, so that a delayed
   *     request does not reach its successor; null for any process
   */
  record DeclareLost(MemberName name, Generation generation, @Nullable GenerationId recipient)
      implements AdminAction {
    public DeclareLost {
      requireNonNull(name, "name is missing");
      requireNonNull(requireNonNull(generation, "generation is missing").id(), "id is missing");
    }

    @Override
    public RequestResult applyTo(Replica replica) {
      return recipient == null || recipient.equals(replica.getStatus().report().generation())
          ? replica.declareLost(new LossDeclaration(name, generation))
          : RequestResult.reject("this process no longer has generation " + recipient);
    }
  }

  /**
   * See {@link Replica#forceRecover}.
   *
   * @param requiredLogs null from earlier builds
   */
  record ForceRecover(boolean acceptDataLoss, @Nullable List<RequiredLog> requiredLogs)
      implements AdminAction {
    @Override
    public RequestResult applyTo(Replica replica) {
      return acceptDataLoss
          ? replica.forceRecover(requiredLogs == null ? List.of() : requiredLogs)
          : RequestResult.reject("accept_data_loss must be true");
    }
  }

  /**
   * See {@link Replica#createBaseLog}.
   *
   * @param hasImage whether the sender offers a snapshot over a peer connection
   */
  record CreateBaseLog(
      List<MemberName> members, List<MemberName> witnesses, int minEpoch, boolean hasImage)
      implements AdminAction {
    /** Stands for the sender as the source of an image. */
    public static final Peer IMAGE_SOURCE =
        new Peer(new MemberName("backup"), new ProcessId(new UUID(0, 0)));

    private static final int MAX_EPOCH = 1 << 16;

    public CreateBaseLog {
      members = List.copyOf(requireNonNull(members, "members is missing"));
      witnesses = List.copyOf(requireNonNull(witnesses, "witnesses is missing"));
      if (Stream.concat(members.stream(), witnesses.stream()).distinct().count()
          != members.size() + witnesses.size()) {
        throw new IllegalArgumentException("members and witnesses repeat a name");
      }
      if (minEpoch < 0 || minEpoch > MAX_EPOCH) {
        throw new IllegalArgumentException(
            "min_epoch must be from 0 to %d, but is %d".formatted(MAX_EPOCH, minEpoch));
      }
    }

    @Override
    public RequestResult applyTo(Replica replica) {
      return replica.createBaseLog(
          new RebuildRequest(members, witnesses, minEpoch, hasImage ? IMAGE_SOURCE : null));
    }
  }

  /**
   * Makes a replica copy a later log that it has set aside. The core only accepts or rejects it,
   * and the process then reopens its volume.
   */
  record RestoreLog() implements AdminAction {
    @Override
    public RequestResult applyTo(Replica replica) {
      Report report = replica.getStatus().report();
      return report.kind() == MemberKind.DATA
              && report.representsMember()
              && report.leader() == null
          ? RequestResult.accept("copying the set-aside log")
          : RequestResult.reject("this member is not a replica of a group without a leader");
    }
  }

  /** See {@link Replica#transferLeadership}. */
  record TransferLeadership(@Nullable MemberName target) implements AdminAction {
    @Override
    public RequestResult applyTo(Replica replica) {
      return replica.transferLeadership(target);
    }
  }

  /** See {@link Replica#replaceMember}. */
  record ReplaceMember(MemberName oldName, MemberName newName) implements AdminAction {
    public ReplaceMember {
      requireNonNull(oldName, "old_name is missing");
      requireNonNull(newName, "new_name is missing");
    }

    @Override
    public RequestResult applyTo(Replica replica) {
      return replica.replaceMember(oldName, newName);
    }
  }

  /** An action that the core only accepts or rejects, and that the record service then commits. */
  sealed interface SlotAction extends AdminAction {
    @Override
    default RequestResult applyTo(Replica replica) {
      return replica.getStatus().serving()
          ? RequestResult.accept("this member leads")
          : RequestResult.reject("this member is not the serving leader");
    }
  }

  /**
   * Starts a move from this group, unless the same one runs. The result's detail is the move's id.
   */
  record MoveSlots(SlotSet slots, GroupId target) implements SlotAction {
    public MoveSlots {
      requireNonNull(slots, "slots is missing");
      requireNonNull(target, "target is missing");
    }
  }

  /** Aborts a move from this group, unless its slots have been released. */
  record AbortMove(UUID moveId) implements SlotAction {
    public AbortMove {
      requireNonNull(moveId, "move_id is missing");
    }
  }

  /** Asks for the group's index catalog. The result's detail is a {@link CatalogCopy} in JSON. */
  record ReadCatalog() implements SlotAction {}

  /**
   * One part of {@link CatalogCopy#encodedText}, which can exceed the limit of a request. After the
   * last part, the group takes that catalog unless its own is later.
   */
  record MergeCatalog(UUID uploadId, int offset, String text, boolean isLast)
      implements SlotAction {
    public MergeCatalog {
      requireNonNull(uploadId, "upload_id is missing");
      requireNonNull(text, "text is missing");
    }

    @Override
    public String toString() {
      return "MergeCatalog[%s, offset=%d]".formatted(uploadId, offset);
    }
  }

  /**
   * A {@link BallotRequest}; with neither field, it only asks. The detail of an accepted result is
   * a {@link io.rejoindb.config.ballot.GroupReport} in JSON.
   */
  record BallotStep(BallotRequest.@Nullable Lock lock, BallotRequest.@Nullable Assign assign)
      implements SlotAction {
    public BallotStep {
      if (lock != null && assign != null) {
        throw new IllegalArgumentException("lock and assign exclude each other");
      }
    }

    public static BallotStep ofRequest(BallotRequest request) {
      return switch (request) {
        case BallotRequest.Describe _ -> new BallotStep(null, null);
        case BallotRequest.Lock lock -> new BallotStep(lock, null);
        case BallotRequest.Assign assign -> new BallotStep(null, assign);
      };
    }

    public BallotRequest toRequest() {
      return lock != null ? lock : assign != null ? assign : new BallotRequest.Describe();
    }
  }

  /**
   * Raises the group's format and sets its token window. The core only accepts or rejects it, and
   * the record service then proposes the entry.
   *
   * @param membershipPosition of the membership whose processes the caller has checked. Admitting a
   *     restarted process changes it.
   */
  record UpdateGroup(GroupFormat format, long tokenWindowMillis, LogPosition membershipPosition)
      implements AdminAction {
    public UpdateGroup {
      requireNonNull(membershipPosition, "membership_position is missing");
      Settings.checkTokenWindow(Duration.ofMillis(tokenWindowMillis));
      if (!requireNonNull(format, "format is missing").isAtLeast(GroupFormat.EARLIEST_WRITTEN)
          || !GroupFormat.LATEST.isAtLeast(format)) {
        throw new IllegalArgumentException("this build cannot activate format " + format);
      }
    }

    @Override
    public RequestResult applyTo(Replica replica) {
      ReplicaStatus status = replica.getStatus();
      return status.serving()
              && requireNonNull(status.membership()).position().equals(membershipPosition)
          ? RequestResult.accept("the entry is proposed")
          : RequestResult.reject("the leader or the membership has changed");
    }
  }
}
