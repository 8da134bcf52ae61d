/*
 * Preloaded into replicas by SyncFaults. In the directory $SYNC_FAULTS_DIRECTORY, the file PID.hang
 * blocks that process's fsync and fdatasync calls, PID.slow adds 500 ms to each, and PID.fail
 * makes them fail with EIO.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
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

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
