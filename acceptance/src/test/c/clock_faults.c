/*
 * Preloaded into replicas by ClockFaults and by the audit. The wall clock of the process with the
 * arguments "--name NAME" is ahead by the seconds in $CLOCK_FAULTS_DIRECTORY/NAME.skew, a native
 * 64-bit integer that may be overwritten in place at any time.
 *
 * gettimeofday stays correct: RocksDB computes deadlines from it that the kernel then interprets.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <err.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile const int64_t *skew_seconds;

__attribute__((constructor)) static void map_skew_file(int argument_count, char **arguments) {
  for (int index = 1; index < argument_count; index++) {
    if (strcmp(arguments[index - 1], "--name") == 0) {
      char path[PATH_MAX];
      snprintf(path, sizeof path, "%s/%s.skew", getenv("CLOCK_FAULTS_DIRECTORY"), arguments[index]);
      int descriptor = open(path, O_RDWR | O_CREAT, 0600);
      if (descriptor < 0 || ftruncate(descriptor, sizeof *skew_seconds) != 0) {
        err(EXIT_FAILURE, "cannot create %s", path);
      }
      skew_seconds = mmap(NULL, sizeof *skew_seconds, PROT_READ, MAP_SHARED, descriptor, 0);
      if (skew_seconds == MAP_FAILED) {
        err(EXIT_FAILURE, "cannot map %s", path);
      }
      close(descriptor);
    }
  }
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
  static int (*read_clock)(clockid_t, struct timespec *);
  if (read_clock == NULL) {
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int status = read_clock(clock_id, result);
  if (status == 0 && clock_id == CLOCK_REALTIME && skew_seconds != NULL) {
    result->tv_sec += *skew_seconds;
  }
  return status;
}
