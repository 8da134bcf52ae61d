package io.rejoindb.controller.core;

import java.time.Duration;

/**
 * The limits of the controller's repairs. No setting affects a declaration of loss.
 *
 * @param replacementDelay for how long a machine must be down before its members are replaced
 * @param maxRepairCount how many groups may copy data to a new volume at once
 * @param maxDownPercent above this share of machines that are down, but never for one machine,
 *     replacements pause
 * @param keepsNames whether the replacement for a machine that may return keeps the member's name
 */
public record ControllerSettings(
    Duration replacementDelay, int maxRepairCount, int maxDownPercent, boolean keepsNames) {
  public static final ControllerSettings DEFAULT =
      new ControllerSettings(Duration.ofMinutes(15), 16, 10, false);
}
