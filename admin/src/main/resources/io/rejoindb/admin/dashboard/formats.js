// A value that is null or undefined is unknown, and is formatted as a dash.

export const UNKNOWN = "–";

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

export function formatNumber(value) {
  if (value > 0 && value < 0.05) return "<0.1";
  return value?.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 }) ?? UNKNOWN;
}

export function formatMillis(millis) {
  return millis == null ? UNKNOWN : `${formatNumber(millis)} ms`;
}

export function formatBytes(bytes) {
  if (bytes == null) return UNKNOWN;
  const unitIndex = Math.min(Math.floor(Math.log2(bytes || 1) / 10), BYTE_UNITS.length - 1);
  return `${formatNumber(bytes / 1024 ** unitIndex)} ${BYTE_UNITS[unitIndex]}`;
}

/** Uses UTC, like the processes' logs. */
export function formatTime(time) {
  return `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}
