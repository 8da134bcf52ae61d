package io.rejoindb.admin;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.DigestReport;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.RecentEvents;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.RereadValue;
import io.rejoindb.config.Secrets;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RequestResult;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The {@link ProcessGateway} of a real cluster. */
final class HttpGateway implements ProcessGateway {
  private static final Duration ACTION_TIMEOUT = Duration.ofSeconds(10);

  /** A process answered, but not with the expected result. */
  private static final class ResponseException extends IOException {
    private static final long serialVersionUID = 1L;

    final int statusCode;

    ResponseException(int statusCode, String text, @Nullable Throwable cause) {
      super("HTTP " + statusCode + ": " + sanitize(text), cause);
      this.statusCode = statusCode;
    }
  }

  private final HttpTransport transport;
  private final AddressBook addressBook;
  private final Secrets secrets;
  private final RereadValue<String> statusPasswordFile;
  private final Duration statusTimeout;
  private volatile String statusPassword;

  HttpGateway(ClusterConfig config, @Nullable Path addressFile, Duration statusTimeout) {
    this.transport = new HttpTransport(config);
    this.addressBook = AddressBook.open(config, addressFile);
    this.secrets = config.getSecrets();
    this.statusTimeout = statusTimeout;
    // Status requests go to every listed address, so they carry the weakest password at hand.
    AccessRole role =
        Arrays.stream(AccessRole.values())
            .filter(candidate -> Files.exists(secrets.getPasswordFile(candidate)))
            .findFirst()
            .orElse(AccessRole.READ_ONLY);
    this.statusPasswordFile = new RereadValue<>(() -> config.getSecrets().readPassword(role));
    this.statusPassword = statusPasswordFile.readValue();
  }

  @Override
  public Map<MemberName, Address> readAddresses() {
    // Each round of requests starts here, and a command may outlive a rotation.
    statusPassword = statusPasswordFile.readValue();
    transport.reloadAuthorities();
    addressBook.reloadLayout();
    addressBook.reload();
    return addressBook.getAddresses();
  }

  @Override
  public Optional<Address> findAddress(MemberName name) {
    return addressBook.findAddress(name);
  }

  @Override
  public boolean isListed(MemberName name) {
    return addressBook.isListed(name);
  }

  @Override
  public Observation observe(MemberName name, Address address) {
    var request = new HttpTransport.Request(Endpoints.STATUS, statusPassword, null, statusTimeout);
    try {
      return Observation.ofStatus(address, parseStatus(fetchBody(name, address, request)));
    } catch (IOException e) {
      return Observation.ofFailure(
          name, address, new StatusFailure(classifyFailure(e), HttpTransport.describeFailure(e)));
    }
  }

  static StatusFailure.Kind classifyFailure(IOException failure) {
    return switch (failure) {
      case ConnectException _ -> StatusFailure.Kind.NOT_LISTENING;
      case ResponseException response
          when response.statusCode == HttpTransport.MISDIRECTED_REQUEST ->
          StatusFailure.Kind.NOT_LISTENING;
      case UnknownHostException _ -> StatusFailure.Kind.UNRESOLVED;
      case ResponseException _, SSLException _ -> StatusFailure.Kind.REJECTED;
      default -> StatusFailure.Kind.NO_ANSWER;
    };
  }

  @Override
  public List<RecentEvents.Event> fetchEvents(MemberName name, Address address) {
    var request = new HttpTransport.Request(Endpoints.EVENTS, statusPassword, null, statusTimeout);
    try {
      return call(name, address, request, RecentEvents.class).events();
    } catch (IOException e) {
      return List.of();
    }
  }

  @Override
  public Optional<SlotUsageReport> fetchSlotUsage(
      MemberName name, Address address, boolean includesSizes) {
    String path = includesSizes ? Endpoints.SLOT_SIZES : Endpoints.SLOT_TRAFFIC;
    var request =
        new HttpTransport.Request(
            path, statusPassword, null, includesSizes ? ACTION_TIMEOUT : statusTimeout);
    try {
      return Optional.of(call(name, address, request, SlotUsageReport.class));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  @Override
  public RequestResult send(MemberName name, Address address, GroupId group, AdminAction action) {
    String path =
        Endpoints.ACTION_PREFIX + action.getName() + "?" + Endpoints.GROUP_PARAMETER + "=" + group;
    String password = secrets.readPassword(AccessRole.ADMINISTRATOR);
    var request = new HttpTransport.Request(path, password, Json.format(action), ACTION_TIMEOUT);
    try {
      return call(name, address, request, RequestResult.class);
    } catch (IOException e) {
      return RequestResult.reject(HttpTransport.describeFailure(e));
    }
  }

  @Override
  public void checkAdministratorPassword(MemberName name, Address address) {
    // A process checks the password before it finds that the path names no action.
    String password = secrets.readPassword(AccessRole.ADMINISTRATOR);
    var request = new HttpTransport.Request(Endpoints.ACTION_PREFIX, password, "{}", statusTimeout);
    try {
      var _ = fetchBody(name, address, request);
    } catch (IOException e) {
      if (e instanceof ResponseException response
          && response.statusCode == HttpURLConnection.HTTP_FORBIDDEN) {
        throw new AdminException(
            "%s rejects %s".formatted(name, secrets.getPasswordFile(AccessRole.ADMINISTRATOR)), e);
      }
    }
  }

  @Override
  public DigestReport requestDigest(MemberName name, Address address, @Nullable LogIndex index) {
    String query = index == null ? "" : "?" + Endpoints.INDEX_PARAMETER + "=" + index;
    String password = secrets.readPassword(AccessRole.ADMINISTRATOR);
    var request =
        new HttpTransport.Request(Endpoints.DIGEST + query, password, "{}", ACTION_TIMEOUT);
    try {
      return call(name, address, request, DigestReport.class);
    } catch (IOException e) {
      return DigestReport.ofUnavailable(
          index == null ? LogIndex.ZERO : index, HttpTransport.describeFailure(e));
    }
  }

  private <T> T call(
      MemberName name, Address address, HttpTransport.Request request, Class<T> responseType)
      throws IOException {
    return parseBody(fetchBody(name, address, request), responseType);
  }

  private String fetchBody(MemberName name, Address address, HttpTransport.Request request)
      throws IOException {
    HttpTransport.Response response = transport.send(name, address, request);
    if (!response.isOk()) {
      throw new ResponseException(response.statusCode(), response.body(), null);
    }
    return response.body();
  }

  /** The part of a status that shows the release. Release 0.1.0 has no {@code configuration}. */
  private record ReleaseStatus(@Nullable ProcessConfiguration configuration) {}

  private static ProcessStatus parseStatus(String body) throws IOException {
    ReleaseStatus release = parseBody(body, ReleaseStatus.class);
    if (release.configuration() == null
        || !release.configuration().supportedFormat().isAtLeast(GroupFormat.EARLIEST_WRITTEN)) {
      throw new ResponseException(
          HttpURLConnection.HTTP_OK,
          "it runs a release before 0.2.0; upgrade it to 0.2.0 and run that release's finalize-upgrade, or stop all processes before starting this release (docs/upgrade.md)",
          null);
    }
    return parseBody(body, ProcessStatus.class);
  }

  private static <T> T parseBody(String body, Class<T> type) throws IOException {
    try {
      return Json.parse(body, type);
    } catch (IllegalArgumentException e) {
      throw new ResponseException(
          HttpURLConnection.HTTP_OK, "the response is " + e.getMessage(), e);
    }
  }

  /** Any program may listen at a recycled address, and its text ends up on a terminal. */
  private static String sanitize(String text) {
    return text.substring(0, Math.min(text.length(), 200)).replaceAll("\\p{Cc}+", " ");
  }
}
