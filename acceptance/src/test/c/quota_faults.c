/*
 * Preloaded into replicas by QuotaFaults. While $QUOTA_FAULTS_DIRECTORY/exhausted is a symbolic
 * link, extending a file whose path starts with the link's target fails with EDQUOT.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Sets errno if it returns true. */
static bool exceeds_quota(int descriptor, off_t end_offset) {
  char link_path[PATH_MAX], prefix[PATH_MAX], file_path[PATH_MAX];
  struct stat status;
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) || end_offset <= status.st_size) {
    return false;
  }
  snprintf(link_path, sizeof link_path, "%s/exhausted", getenv("QUOTA_FAULTS_DIRECTORY"));
  ssize_t prefix_length = readlink(link_path, prefix, sizeof prefix);
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (prefix_length < 0 || readlink(link_path, file_path, sizeof file_path) < prefix_length ||
      memcmp(file_path, prefix, prefix_length) != 0) {
    return false;
  }
  errno = EDQUOT;
  return true;
}

ssize_t write(int descriptor, const void *bytes, size_t count) {
  return exceeds_quota(descriptor, LONG_MAX) ? -1 : syscall(SYS_write, descriptor, bytes, count);
}

ssize_t pwrite(int descriptor, const void *bytes, size_t count, off_t offset) {
  return exceeds_quota(descriptor, offset + count)
             ? -1
             : syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off_t offset) {
  return pwrite(descriptor, bytes, count, offset);
}

int fallocate(int descriptor, int mode, off_t offset, off_t length) {
  return exceeds_quota(descriptor, offset + length)
             ? -1
             : syscall(SYS_fallocate, descriptor, mode, offset, length);
}
