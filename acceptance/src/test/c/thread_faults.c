/*
 * Preloaded into replicas by ThreadFaults. While $THREAD_FAULTS_DIRECTORY has a file named after
 * the process id, pthread_create fails with EAGAIN, as it does at a cgroup's pids.max.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*routine)(void *),
                   void *argument) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%d", getenv("THREAD_FAULTS_DIRECTORY"), getpid());
  if (access(path, F_OK) == 0) {
    return EAGAIN;
  }
  __typeof__(pthread_create) *create_thread = dlsym(RTLD_NEXT, "pthread_create");
  return create_thread(thread, attributes, routine, argument);
}
