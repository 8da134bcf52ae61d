package io.rejoindb.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.http.HttpCall;
import io.rejoindb.http.HttpResult;
import io.rejoindb.server.node.CoreUnavailableException;
import io.rejoindb.server.node.LoggedEvent;
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.storage.CorruptLog;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Authenticates and answers requests. Its methods block, and run on worker threads. */
public final class HttpRouter {
  private static final String AUDIT_EVENT_KIND = "ADMINISTRATOR_ACTION";

  private final Instant startTime = Instant.now();
  private final SlotActions slotActions = new SlotActions();
  private final NodeHandle node;
  private final NodeInspector inspector;
  private final Probes probes;
  private final MetricSources metricSources;
  private final Consumer<LoggedEvent> auditLog;

  public HttpRouter(NodeHandle node, MetricSources metricSources, Consumer<LoggedEvent> auditLog) {
    this.node = node;
    this.metricSources = metricSources;
    this.inspector = new NodeInspector(node, metricSources);
    this.probes = new Probes(node, inspector);
    this.auditLog = auditLog;
  }

  public HttpResult route(HttpCall call) {
    try {
      return checkTarget(call).orElseGet(() -> dispatch(call));
    } catch (IllegalArgumentException e) {
      return HttpResult.ofText(HttpResponseStatus.BAD_REQUEST, String.valueOf(e.getMessage()));
    } catch (CoreUnavailableException e) {
      return HttpResult.ofText(
          HttpResponseStatus.SERVICE_UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      return HttpResult.ofText(HttpResponseStatus.INTERNAL_SERVER_ERROR, e.toString());
    }
  }

  private Optional<HttpResult> checkTarget(HttpCall call) {
    String clusterId = call.headers().get(Endpoints.CLUSTER_HEADER);
    String name = call.headers().get(Endpoints.MEMBER_HEADER);
    String actualTarget = null;
    if (clusterId != null && !clusterId.equals(node.getConfig().getClusterId().toString())) {
      actualTarget = "a process of another cluster";
    } else if (name != null && !name.equals(node.getName().value())) {
      actualTarget = node.getName().value();
    }
    return Optional.ofNullable(actualTarget)
        .map(target ->
            HttpResult.ofText(
                HttpResponseStatus.MISDIRECTED_REQUEST, target + " listens at this address"));
  }

  private HttpResult dispatch(HttpCall call) {
    String path = call.uri().path();
    boolean isAction = path.startsWith(Endpoints.ACTION_PREFIX);
    HttpMethod expectedMethod =
        isAction || path.equals(Endpoints.DIGEST) ? HttpMethod.POST : HttpMethod.GET;
    if (!call.method().equals(expectedMethod)) {
      return HttpResult.ofText(HttpResponseStatus.METHOD_NOT_ALLOWED, "expected " + expectedMethod);
    }
    if (isAction) {
      String actionName = path.substring(Endpoints.ACTION_PREFIX.length());
      return runAuthorized(call, AccessRole.ADMINISTRATOR, () -> runAction(actionName, call));
    }
    return switch (path) {
      case Endpoints.STATUS ->
          runAuthorized(call, AccessRole.READ_ONLY, () -> HttpResult.ofJson(inspector.getStatus()));
      case Endpoints.EVENTS ->
          runAuthorized(call, AccessRole.READ_ONLY, () -> HttpResult.ofJson(inspector.getEvents()));
      case Endpoints.SLOT_TRAFFIC, Endpoints.SLOT_SIZES ->
          runAuthorized(
              call, AccessRole.READ_ONLY, () -> reportSlotUsage(path.equals(Endpoints.SLOT_SIZES)));
      case Endpoints.DIGEST ->
          runAuthorized(
              call,
              AccessRole.ADMINISTRATOR,
              () ->
                  HttpResult.ofJson(
                      Digests.requestDigest(
                          node.findRecordService(), metricSources, call.findIndex())));
      case Endpoints.METRICS ->
          Metrics.format(
              inspector.getStatus(),
              node.getGroups(),
              startTime,
              node.getConnector(),
              metricSources);
      case Endpoints.STARTED_PROBE -> HttpResult.ofProbe(true, "started");
      case Endpoints.READY_PROBE -> probes.checkReady();
      case Endpoints.SAFE_TO_STOP_PROBE -> probes.checkSafeToStop();
      case Endpoints.SPARE_PROBE ->
          probes.checkSpare(
              call.getGroup(), new MemberName(call.getParameter(Endpoints.MEMBER_PARAMETER)));
      default -> HttpResult.ofText(HttpResponseStatus.NOT_FOUND, "no such path");
    };
  }

  private HttpResult reportSlotUsage(boolean includesSizes) {
    return metricSources
        .measureSlotUsage(includesSizes)
        .map(HttpResult::ofJson)
        .orElseGet(() -> HttpResult.ofText(HttpResponseStatus.NOT_FOUND, "a witness has no slots"));
  }

  private HttpResult runAuthorized(
      HttpCall call, AccessRole requiredRole, Supplier<HttpResult> handler) {
    Optional<AccessRole> role =
        call.findPassword().flatMap(node.getSecrets().getPasswordHashes()::authenticate);
    if (role.isEmpty()) {
      // Not 401: HttpURLConnection discards the body of that response to a POST.
      return HttpResult.ofText(HttpResponseStatus.FORBIDDEN, "the password is missing or wrong");
    }
    return role.get().includes(requiredRole)
        ? handler.get()
        : HttpResult.ofText(
            HttpResponseStatus.FORBIDDEN,
            "the " + requiredRole.getUserName() + " password is required");
  }

  private HttpResult runAction(String actionName, HttpCall call) {
    Class<? extends AdminAction> actionType = AdminAction.TYPES_BY_NAME.get(actionName);
    if (actionType == null) {
      return HttpResult.ofText(HttpResponseStatus.NOT_FOUND, "no such action");
    }
    GroupId group = call.getGroup();
    inspector.checkGroup(group);
    AdminAction action = Json.parse(call.body(), actionType);
    String outcome = "outcome unknown";
    try {
      RequestResult result = inspector.callCore(group, action::applyTo);
      if (result.accepted() && action instanceof AdminAction.UpdateGroup update) {
        requireNonNull(node.findRecordService())
            .requestGroupUpdate(update.format(), update.tokenWindowMillis());
      }
      if (result.accepted() && action instanceof AdminAction.RestoreLog) {
        // A restore restarts the core, so a duplicate request would end a forced recovery.
        if (metricSources.findCorruptLog().map(CorruptLog::findRestorableLog).isPresent()) {
          node.requestLogRestore();
        } else {
          result = RequestResult.reject(node.getName() + " has no restorable set-aside log");
        }
      }
      if (result.accepted() && action instanceof AdminAction.SlotAction slotAction) {
        result =
            slotActions.runAction(
                requireNonNull(requireNonNull(node.findRecordService()).findMover()), slotAction);
      }
      // A group's report or catalog can have a megabyte.
      outcome =
          result.accepted()
                  && (action instanceof AdminAction.BallotStep
                      || action instanceof AdminAction.ReadCatalog
                      || action instanceof AdminAction.MergeCatalog)
              ? "accepted"
              : (result.accepted() ? "accepted: " : "rejected: ") + result.detail();
      return HttpResult.ofJson(result);
    } finally {
      String detail = action + " from " + call.remoteAddress() + ": " + outcome;
      auditLog.accept(
          new LoggedEvent(
              Instant.now().truncatedTo(ChronoUnit.MILLIS),
              AUDIT_EVENT_KIND,
              group,
              node.getName(),
              detail));
    }
  }
}
