package io.rejoindb.admin.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.bootstrap.BootstrapFile;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.AddressFile;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupBatch;
import io.rejoindb.consensus.bootstrap.GroupBootstrap;
import io.rejoindb.consensus.bootstrap.GroupBootstrap.PlanRecord;
import io.rejoindb.consensus.bootstrap.GroupBootstrap.Step;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.status.RequestResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The I/O of {@code init} (protocol rule 6). {@link GroupBootstrap} makes the decisions. */
public final class ClusterInitializer {
  private record Delivery(Observation target, GroupId group, AdminAction action) {}

  private final AdminClient client;
  private final ClusterLayout layout;
  private final BootstrapFile file;

  /** The groups whose plans this run has made. A concurrent {@code init} may activate them. */
  private final Set<GroupId> plannedGroups = new HashSet<>();

  private ClusterInitializer(AdminClient client, BootstrapFile file) {
    this.client = client;
    this.layout = client.getConfig().getLayout();
    this.file = file;
  }

  /**
   * Returns whether the cluster has an unspent bootstrap file, so that init has yet to complete.
   */
  public static boolean isPending(AdminClient client) {
    return BootstrapFile.isUnspent(client.getConfig().getBootstrapFile());
  }

  /**
   * Waits for the replicas, creates every group, waits until each serves in the latest format, and
   * spends the bootstrap file.
   *
   * @throws AdminException if it is refused, or at the timeout
   */
  public static ClusterStatus initialize(AdminClient client, Poller poller) {
    return initialize(client, client.getConfig().getLayout().getBatches().getFirst(), poller);
  }

  static ClusterStatus initialize(AdminClient client, GroupBatch batch, Poller poller) {
    List<GroupId> groups =
        batch.getGroups().stream().filter(client.getConfig().getLayout()::hasGroup).toList();
    Optional<String> overlap = AddressFile.findPortOverlap(client.getGateway().readAddresses());
    if (overlap.isPresent()) {
      throw new AdminException("in the address file, " + overlap.get());
    }
    try (BootstrapFile file = BootstrapFile.open(client.getConfig(), batch)) {
      new ClusterInitializer(client, file).createGroups(groups, poller);
      GroupUpdater.initializeGroups(client, groups, poller);
      file.markSpent();
    } catch (IOException e) {
      throw new AdminException(
          "init must be able to update " + client.getConfig().getBootstrapFile(batch) + ": " + e,
          e);
    }
    return client.waitUntil(groups, GroupStatus::available, poller);
  }

  private void createGroups(List<GroupId> groups, Poller poller) throws IOException {
    List<GroupId> pendingGroups = groups;
    while (true) {
      List<GroupView> views = client.observeGroups(pendingGroups);
      Map<GroupId, Step> steps = decideSteps(views);
      List<String> obstacles = describeWaits(views, steps);
      // An unreachable replica may be active under another plan, so all must answer at first.
      if (obstacles.isEmpty() || !file.isEmpty()) {
        if (persistPlans(steps)) {
          steps = decideSteps(views);
        }
        obstacles.addAll(deliverActions(views, steps));
      }
      steps.values().removeIf(step -> step instanceof Step.Done);
      pendingGroups = List.copyOf(steps.keySet());
      if (pendingGroups.isEmpty()) {
        return;
      }
      poller.waitFor(
          obstacles.isEmpty()
              ? StatusText.formatCount(pendingGroups.size(), "group") + " to store their plans"
              : StatusText.formatCount(obstacles.size(), "replica")
                  + ": "
                  + StatusText.formatNames(obstacles));
    }
  }

  /** Returns each group's step, or throws if any group refuses. */
  private Map<GroupId, Step> decideSteps(List<GroupView> views) {
    Map<GroupId, Step> steps = new TreeMap<>();
    for (GroupView view : views) {
      Step step = decideStep(view);
      if (step instanceof Step.Refuse refusal) {
        throw new AdminException(
            "init is refused for group " + view.group() + ": " + refusal.reason());
      }
      steps.put(view.group(), step);
    }
    return steps;
  }

  private Step decideStep(GroupView view) {
    PlanRecord planRecord = file.findRecord(view.group());
    List<MemberName> members = layout.getMembers(view.group());
    Map<MemberName, Report> reports = new HashMap<>();
    for (GroupView.Responder responder : view.getResponders()) {
      if (members.contains(responder.name())) {
        reports.put(responder.name(), responder.report());
      } else if (responder.report().history() != null
          && (planRecord == null || !planRecord.activated())) {
        return new Step.Refuse(
            responder.name() + " is active under a history that the bootstrap file does not list");
      }
    }
    if (planRecord != null && !planRecord.activated() && plannedGroups.contains(view.group())) {
      History planned = History.createInitial(planRecord.plan().historyId());
      if (reports.values().stream().anyMatch(report -> planned.equals(report.history()))) {
        return new Step.Persist(new PlanRecord(planRecord.plan(), true));
      }
    }
    return GroupBootstrap.decideStep(
        planRecord,
        members,
        layout.getWitnesses(view.group()),
        reports,
        createIdGenerator(reports));
  }

  /**
   * Derives the history id from the members' generations, which are random. Concurrent runs with
   * copies of the bootstrap file then install the same plan, and not each a part of its own.
   */
  private static RandomGenerator createIdGenerator(Map<MemberName, Report> reports) {
    String generations =
        reports.values().stream()
            .map(report -> report.generation().value())
            .sorted()
            .toList()
            .toString();
    UUID id = UUID.nameUUIDFromBytes(generations.getBytes(UTF_8));
    return LongStream.of(id.getMostSignificantBits(), id.getLeastSignificantBits()).iterator()
        ::nextLong;
  }

  /** Writes the records of all groups with one fsync, and returns whether there were any. */
  private boolean persistPlans(Map<GroupId, Step> steps) throws IOException {
    Map<GroupId, PlanRecord> planRecords = new HashMap<>();
    steps.forEach((group, step) -> {
      if (step instanceof Step.Persist persist) {
        planRecords.put(group, persist.planRecord());
        plannedGroups.add(group);
      }
    });
    if (!planRecords.isEmpty()) {
      file.saveRecords(planRecords);
    }
    return !planRecords.isEmpty();
  }

  /** Sends the steps' actions, and describes the rejections. */
  private List<String> deliverActions(List<GroupView> views, Map<GroupId, Step> steps) {
    List<Delivery> deliveries =
        views.stream().flatMap(view -> listDeliveries(view, steps.get(view.group()))).toList();
    return Parallel.map(deliveries, this::deliver).stream().flatMap(Optional::stream).toList();
  }

  private Optional<String> deliver(Delivery delivery) {
    RequestResult result = client.send(delivery.target(), delivery.group(), delivery.action());
    return result.accepted()
        ? Optional.empty()
        : Optional.of(delivery.target().name() + " (" + result.detail() + ")");
  }

  private static Stream<Delivery> listDeliveries(GroupView view, @Nullable Step step) {
    BiFunction<List<MemberName>, AdminAction, Stream<Delivery>> address =
        (names, action) ->
            names.stream()
                .map(name -> new Delivery(view.getObservation(name), view.group(), action));
    return switch (step) {
      case Step.Install(BootstrapPlan plan, List<MemberName> names) ->
          address.apply(names, new AdminAction.InstallPlan(plan.historyId(), plan.membership()));
      case Step.Activate(HistoryId historyId, List<MemberName> names) ->
          address.apply(names, new AdminAction.ActivatePlan(historyId));
      case null, default -> Stream.empty();
    };
  }

  private static List<String> describeWaits(List<GroupView> views, Map<GroupId, Step> steps) {
    List<String> descriptions = new ArrayList<>();
    for (GroupView view : views) {
      if (steps.get(view.group()) instanceof Step.Wait(List<MemberName> names)) {
        for (MemberName name : names) {
          Observation observation = view.getObservation(name);
          ProcessStatus status = observation.status();
          descriptions.add(
              name + " (" + (status == null ? observation.failure() : status.detail()) + ")");
        }
      }
    }
    return descriptions;
  }
}
