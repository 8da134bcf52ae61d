/*
 * Preloaded into members by ReadFaults. While the directory $READ_FAULTS_DIRECTORY has the file
 * INODE.unreadable, pread of that inode fails with EIO. While it has INODE.short, pread returns
 * at most one block.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BLOCK_SIZE 4096

static int has_fault(int descriptor, const char *kind) {
  struct stat status;
  if (fstat(descriptor, &status) != 0) {
    return 0;
  }
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%lu.%s", getenv("READ_FAULTS_DIRECTORY"), status.st_ino, kind);
  return access(path, F_OK) == 0;
}

ssize_t pread64(int descriptor, void *data, size_t size, off64_t offset) {
  if (has_fault(descriptor, "unreadable")) {
    errno = EIO;
    return -1;
  }
  if (size > BLOCK_SIZE && has_fault(descriptor, "short")) {
    size = BLOCK_SIZE;
  }
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

ssize_t pread(int descriptor, void *data, size_t size, off_t offset) {
  return pread64(descriptor, data, size, offset);
}
