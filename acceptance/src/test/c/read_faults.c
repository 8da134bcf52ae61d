/*
 * Preloaded into members by ReadFaults. While the directory $READ_FAULTS_DIRECTORY has the file
 * INODE.unreadable, pread of that inode fails with EIO.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *data, size_t size, off64_t offset) {
  struct stat status;
  if (fstat(descriptor, &status) == 0) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%lu.unreadable", getenv("READ_FAULTS_DIRECTORY"),
             status.st_ino);
    if (access(path, F_OK) == 0) {
      errno = EIO;
      return -1;
    }
  }
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

ssize_t pread(int descriptor, void *data, size_t size, off_t offset) {
  return pread64(descriptor, data, size, offset);
}
