/*
 * Preloaded into replicas by SyncFaults. In the directory $SYNC_FAULTS_DIRECTORY, the file PID.hang
 * blocks that process's fsync and fdatasync calls, PID.slow adds 500 ms to each, and PID.fail
 * makes them fail with EIO. PID.log blocks its writes to log segments.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool has_fault(const char *kind) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%d.%s", getenv("SYNC_FAULTS_DIRECTORY"), getpid(), kind);
  return access(path, F_OK) == 0;
}

static int sync_file(long system_call, int descriptor) {
  while (has_fault("hang")) {
    usleep(10000);
  }
  if (has_fault("slow")) {
    usleep(500000);
  }
  if (has_fault("fail")) {
    errno = EIO;
    return -1;
  }
  return syscall(system_call, descriptor);
}

static bool is_log_segment(int descriptor) {
  char link_path[64];
  char path[PATH_MAX] = "";
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  return readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, "/log/") &&
         strstr(path, ".log");
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
  while (has_fault("log") && is_log_segment(descriptor)) {
    usleep(10000);
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
