package io.rejoindb.admin.dashboard;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rejoindb.admin.Poller;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One page of a headless Chromium, driven through the DevTools protocol. */
public final class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Gson GSON = new Gson();

  private final Process process;
  private final Scanner messages;
  private String sessionId;
  private int lastCallId;

  /** Skips the test if {@code chromium} is not on the PATH, except in CI. */
  public Browser(Path profileDirectory) throws IOException {
    boolean isInstalled =
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium")));
    assumeTrue(isInstalled || Boolean.parseBoolean(System.getenv("CI")), "chromium is not on PATH");
    process =
        new ProcessBuilder(createCommand(profileDirectory)).redirectError(Redirect.DISCARD).start();
    messages = new Scanner(process.getInputStream(), StandardCharsets.UTF_8).useDelimiter("\0");
    JsonObject target = callMethod("Target.createTarget", Map.of("url", "about:blank"));
    sessionId =
        callMethod(
                "Target.attachToTarget",
                Map.of("targetId", target.get("targetId"), "flatten", true))
            .get("sessionId")
            .getAsString();
    setWidth(1440);
  }

  public void openPage(String url) throws IOException {
    callMethod("Page.navigate", Map.of("url", url));
  }

  public void setWidth(int pixels) throws IOException {
    callMethod(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", pixels, "height", 800, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Returns the value of a JavaScript expression as text. */
  public String evaluateScript(String expression) throws IOException {
    JsonObject result =
        callMethod("Runtime.evaluate", Map.of("expression", "String(" + expression + ")"));
    if (result.has("exceptionDetails")) {
      throw new IOException(expression + " failed: " + result.get("exceptionDetails"));
    }
    return result.getAsJsonObject("result").get("value").getAsString();
  }

  public void clickElement(String selector) throws IOException {
    evaluateScript(formatQuery(selector) + ".click()");
  }

  public void typeText(String selector, String text) throws IOException {
    evaluateScript(formatQuery(selector) + ".focus()");
    callMethod("Input.insertText", Map.of("text", text));
  }

  /**
   * Waits until the first element of {@code selector} contains {@code regex}, and returns its text.
   */
  public String waitForText(String selector, String regex) throws IOException {
    Poller poller = new Poller(TIMEOUT, _ -> {});
    while (true) {
      String text = evaluateScript(formatQuery(selector) + "?.innerText ?? ''");
      if (Pattern.compile(regex).matcher(text).find()) {
        return text;
      }
      poller.waitFor("'%s' in %s, which has '%s'".formatted(regex, selector, text));
    }
  }

  /** Chromium removes its temporary files and exits when its input ends. */
  @Override
  public void close() throws IOException {
    try {
      process.getOutputStream().close();
      process.onExit().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    } finally {
      process.destroyForcibly();
    }
  }

  private JsonObject callMethod(String method, Map<String, ?> parameters) throws IOException {
    JsonObject call =
        GSON.toJsonTree(Map.of("id", ++lastCallId, "method", method, "params", parameters))
            .getAsJsonObject();
    call.addProperty("sessionId", sessionId);
    process.outputWriter(StandardCharsets.UTF_8).append(GSON.toJson(call)).append('\0').flush();
    while (true) {
      JsonObject message = JsonParser.parseString(messages.next()).getAsJsonObject();
      if (message.has("error")) {
        throw new IOException(method + " failed: " + message.get("error"));
      }
      if (message.has("result")) {
        return message.getAsJsonObject("result");
      }
    }
  }

  private static String formatQuery(String selector) {
    return "document.querySelector(" + GSON.toJson(selector) + ")";
  }

  private static List<String> createCommand(Path profileDirectory) {
    // Chromium reads the protocol from file descriptor 3, and writes it to 4.
    List<String> command =
        new ArrayList<>(
            List.of(
                "sh",
                "-c",
                "exec chromium \"$@\" 3<&0 4>&1 </dev/null >/dev/null",
                "sh",
                "--headless",
                "--remote-debugging-pipe",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + profileDirectory));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    return command;
  }
}
