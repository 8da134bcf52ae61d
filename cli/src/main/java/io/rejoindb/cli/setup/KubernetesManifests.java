package io.rejoindb.cli.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.protocol.Json;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Ports;
import io.rejoindb.config.Secrets;
import io.rejoindb.config.Settings;
import io.rejoindb.config.TextFiles;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Fills the {@code @NAME@} parameters of the manifest templates from a cluster's configuration. */
public final class KubernetesManifests {
  private static final Pattern PARAMETER = Pattern.compile("@([A-Z_]+)@");
  private static final Pattern POD_ADDRESS =
      Pattern.compile(
          "\\{name}\\.([a-z][a-z0-9-]*)\\.([a-z0-9-]+)\\.svc(?:\\.[a-z0-9.-]*)?:([0-9]+)");
  private static final Resources WITNESS_RESOURCES = new Resources("100m", "512Mi", "1Gi");

  private static final String ZONE_LABEL = "topology.kubernetes.io/zone";

  /** Only the nodes of the witnesses' zone have it, so it is a topology with that one domain. */
  private static final String WITNESS_ZONE_LABEL = "rejoindb.io/witness-zone";

  /** Kubernetes quantities for one pod. */
  public record Resources(String cpu, String memory, String storage) {}

  private final ClusterConfig config;
  private final String serviceName;
  private final Map<String, Object> commonValues = new HashMap<>();

  public KubernetesManifests(ClusterConfig config, String image) {
    this.config = config;
    Matcher template =
        POD_ADDRESS.matcher(config.get(Settings.ADDRESS_TEMPLATE).toLowerCase(Locale.ROOT));
    if (!template.matches() || config.findAddressFile().isPresent()) {
      throw new ConfigException(
          config.getFile()
              + ": Kubernetes needs addresses.file = \"\" and addresses.template = \"{name}.SERVICE.NAMESPACE.svc.cluster.local:7000\"");
    }
    config.requireTlsChoice("the pods");
    serviceName = template.group(1);
    Address address = Ports.parseAddress(serviceName + ":" + template.group(3));
    commonValues.put("SERVICE", serviceName);
    commonValues.put("NAMESPACE", template.group(2));
    commonValues.put("PORT", address.port());
    commonValues.put("PEER_PORT", Ports.getPeerPort(address));
    commonValues.put("HTTP_PORT", Ports.getHttpPort(address));
    commonValues.put("IMAGE", quoteText(image));
    commonValues.put("SCHEME", config.findTlsFiles().isPresent() ? "HTTPS" : "HTTP");
    commonValues.put("URL_SCHEME", config.findTlsFiles().isPresent() ? "https" : "http");
    commonValues.put("CLUSTER", config.getLayout().name());
    putVolumeSources();
  }

  public String formatCluster(
      Resources replicaResources, @Nullable String witnessZone, @Nullable String storageClass) {
    ClusterLayout layout = config.getLayout();
    boolean sharesWitnessZone = witnessZone == null && layout.witnessesPerGroup() > 0;
    if (sharesWitnessZone && (layout.groupSize() != 5 || layout.witnessesPerGroup() != 1)) {
      throw new ConfigException(
          "--witness-zone is required, because only groups of five with one witness fit three zones");
    }
    // A process's name is that of its StatefulSet followed by its ordinal.
    Map<String, MemberName> lastProcesses = new LinkedHashMap<>();
    for (MemberName name : layout.getAllProcesses()) {
      lastProcesses.put(name.value().substring(0, name.value().lastIndexOf('-')), name);
    }
    Map<String, String> files = new TreeMap<>();
    files.put(ClusterConfig.FILE_NAME, TextFiles.readText(config.getFile()));
    Path changesFile = config.getGroupChangesFile();
    if (Files.exists(changesFile)) {
      files.put(changesFile.getFileName().toString(), TextFiles.readText(changesFile));
    }
    StringBuilder text =
        new StringBuilder(fillTemplate("service", Map.of("FILES", Json.format(files))));
    lastProcesses.forEach((setName, lastProcess) -> {
      boolean isWitness = layout.isWitness(lastProcess);
      Resources resources = isWitness ? WITNESS_RESOURCES : replicaResources;
      boolean isSpread = !isWitness && layout.witnessesPerGroup() > 0;
      Map<String, Object> values = new HashMap<>();
      values.put("NAME", setName);
      values.put("COMMAND", isWitness ? "witness" : "replica");
      values.put("POD_COUNT", ClusterLayout.getMemberIndex(lastProcess) + 1);
      values.put("ZONE_CONDITION", formatZoneCondition(witnessZone, isWitness));
      values.put("MIN_ZONE_COUNT", isSpread ? 3 : 1);
      values.put(
          "EXCLUSIVE_TOPOLOGY_KEY",
          isSpread && sharesWitnessZone ? WITNESS_ZONE_LABEL : "kubernetes.io/hostname");
      values.put("CPU", quoteText(resources.cpu()));
      values.put("MEMORY", quoteText(resources.memory()));
      values.put("STORAGE", quoteText(resources.storage()));
      values.put("STORAGE_CLASS", storageClass == null ? "null" : quoteText(storageClass));
      text.append(fillTemplate("stateful-set", values));
    });
    return text.toString();
  }

  public String formatGateways(int podCount, String cpu, String memory) {
    return fillTemplate(
        "gateway",
        Map.of("POD_COUNT", podCount, "CPU", quoteText(cpu), "MEMORY", quoteText(memory)));
  }

  String formatArchiver(String claim, String cpu, String memory) {
    return fillTemplate(
        "archive",
        Map.of("CLAIM", quoteText(claim), "CPU", quoteText(cpu), "MEMORY", quoteText(memory)));
  }

  String formatBackupJob(String claim, String schedule, String cpu, String memory) {
    return fillTemplate(
        "backup",
        Map.of(
            "CLAIM",
            quoteText(claim),
            "SCHEDULE",
            quoteText(schedule),
            "CPU",
            quoteText(cpu),
            "MEMORY",
            quoteText(memory)));
  }

  String formatInitJob() {
    return fillTemplate("init", Map.of());
  }

  String formatRestartJob() {
    return fillTemplate("rolling-restart", Map.of("POD_NAMES", formatProcessNames("")));
  }

  String formatController() {
    return fillTemplate(
        "controller",
        Map.of(
            "POD_NAMES", formatProcessNames(""),
            "CLAIM_NAMES", formatProcessNames("volume-")));
  }

  private String formatProcessNames(String prefix) {
    return config.getLayout().getAllProcesses().stream()
        .map(name -> quoteText(prefix + name))
        .collect(Collectors.joining(", "));
  }

  private static String formatZoneCondition(@Nullable String witnessZone, boolean isWitness) {
    return witnessZone == null
        ? "key: %s, operator: Exists".formatted(isWitness ? WITNESS_ZONE_LABEL : ZONE_LABEL)
        : "key: %s, operator: %s, values: [%s]"
            .formatted(ZONE_LABEL, isWitness ? "In" : "NotIn", quoteText(witnessZone));
  }

  private void putVolumeSources() {
    Secrets secrets = config.getSecrets();
    String configSource = "{configMap: {name: %s}}".formatted(quoteText(serviceName));
    String serverSources =
        configSource
            + formatSecretSource(
                "server",
                Map.of(
                    "cluster.secret",
                    secrets.getClusterSecretFile(),
                    "password-hashes",
                    secrets.getPasswordHashesFile()));
    String administratorSources =
        configSource
            + formatSecretSource(
                "administrator",
                Map.of(
                    "administrator.password", secrets.getPasswordFile(AccessRole.ADMINISTRATOR)));
    // Optional, and mounted even without TLS: a container that restarts in an old pod reads the new
    // cluster.toml.
    TlsFiles tls = config.getTlsFiles();
    String tlsSource =
        formatSecretSource(
            "tls",
            Map.of(
                "ca.crt",
                tls.caFile(),
                "tls.crt",
                tls.certificateFile(),
                "tls.key",
                tls.privateKeyFile()));
    administratorSources += formatSecretSource("tls", Map.of("ca.crt", tls.caFile()));
    commonValues.put("SERVER_SOURCES", serverSources + tlsSource);
    // A gateway gets no cluster secret.
    String hashesSource =
        formatSecretSource("server", Map.of("password-hashes", secrets.getPasswordHashesFile()));
    commonValues.put("GATEWAY_SOURCES", configSource + hashesSource + tlsSource);
    commonValues.put("ADMINISTRATOR_SOURCES", administratorSources);
    commonValues.put(
        "BACKUP_SOURCES",
        administratorSources
            + formatSecretSource(
                "server", Map.of("cluster.secret", secrets.getClusterSecretFile())));
  }

  private String formatSecretSource(String nameSuffix, Map<String, Path> filesByKey) {
    String items =
        new TreeMap<>(filesByKey)
            .entrySet().stream()
                .map(entry ->
                    "{key: %s, path: %s}"
                        .formatted(entry.getKey(), quoteText(getMountedPath(entry.getValue()))))
                .collect(Collectors.joining(", "));
    return ", {secret: {name: %s-%s, optional: %b, items: [%s]}}"
        .formatted(serviceName, nameSuffix, nameSuffix.equals("tls"), items);
  }

  private String getMountedPath(Path file) {
    Path path = config.getFile().resolveSibling("").normalize().relativize(file.normalize());
    if (path.startsWith("..")) {
      throw new ConfigException(
          file + ": Kubernetes needs a relative path below the directory of " + config.getFile());
    }
    return path.toString();
  }

  private String fillTemplate(String name, Map<String, Object> values) {
    try (InputStream input =
        requireNonNull(
            KubernetesManifests.class.getResourceAsStream("kubernetes/" + name + ".yaml"))) {
      return "---\n"
          + PARAMETER
              .matcher(new String(input.readAllBytes(), UTF_8))
              .replaceAll(match -> {
                Object value =
                    values.containsKey(match.group(1))
                        ? values.get(match.group(1))
                        : commonValues.get(match.group(1));
                return Matcher.quoteReplacement(requireNonNull(value, match.group()).toString());
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A JSON string is also a YAML string. */
  private static String quoteText(String text) {
    return Json.format(text);
  }
}
