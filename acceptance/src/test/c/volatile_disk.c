/*
 * Run by VolatileDisk as `volatile_disk MEDIUM_FILE DEVICE_FILE`. It serves DEVICE_FILE, for a loop
 * device, as a disk with a write cache in this process's memory. The loop driver turns a cache flush
 * into fsync, which copies the cached writes to MEDIUM_FILE. Before that, some writes reach
 * MEDIUM_FILE completely, some in random sectors, and the others not at all. So SIGKILL is a power
 * loss.
 */
#define FUSE_USE_VERSION 31
#include <err.h>
#include <fuse3/fuse.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define SECTOR_SIZE 512

/* Long enough that a loaded disk spends most of its time with unflushed writes. */
#define FLUSH_MICROSECONDS 5000

struct extent {
  off_t offset;
  size_t size;
  struct extent *next;
};

static int medium_descriptor;
static struct stat medium_status;
static char *cache;
static struct extent *dirty_extents;

static void write_back(off_t offset, size_t size) {
  if (pwrite(medium_descriptor, cache + offset, size, offset) != (ssize_t)size) {
    err(1, "cannot write %zu bytes at offset %ld", size, offset);
  }
}

static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *file) {
  *status = medium_status;
  return 0;
}

static int open_device(const char *path, struct fuse_file_info *file) {
  file->direct_io = 1;
  return 0;
}

static int read_device(const char *path, char *data, size_t size, off_t offset,
                       struct fuse_file_info *file) {
  size_t remaining_size = offset < medium_status.st_size ? medium_status.st_size - offset : 0;
  size = size < remaining_size ? size : remaining_size;
  memcpy(data, cache + offset, size);
  return size;
}

static int write_device(const char *path, const char *data, size_t size, off_t offset,
                        struct fuse_file_info *file) {
  memcpy(cache + offset, data, size);
  struct extent *extent = malloc(sizeof *extent);
  *extent = (struct extent){offset, size, dirty_extents};
  dirty_extents = extent;

  static const int persisted_percentages[] = {0, 0, 50, 100};
  int percentage = persisted_percentages[random() % 4];
  for (off_t sector = offset; sector < offset + (off_t)size; sector += SECTOR_SIZE) {
    if (random() % 100 < percentage) {
      write_back(sector, SECTOR_SIZE);
    }
  }
  return size;
}

static int flush_cache(const char *path, int is_data_only, struct fuse_file_info *file) {
  usleep(FLUSH_MICROSECONDS);
  while (dirty_extents != NULL) {
    struct extent *extent = dirty_extents;
    write_back(extent->offset, extent->size);
    dirty_extents = extent->next;
    free(extent);
  }
  return 0;
}

int main(int argument_count, char **arguments) {
  medium_descriptor = open(arguments[1], O_RDWR);
  if (medium_descriptor < 0 || fstat(medium_descriptor, &medium_status) != 0) {
    err(1, "cannot open %s", arguments[1]);
  }
  cache = mmap(NULL, medium_status.st_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE,
               medium_descriptor, 0);
  if (cache == MAP_FAILED) {
    err(1, "cannot map %s", arguments[1]);
  }
  srandom(getpid());
  struct fuse_operations operations = {.getattr = get_attributes,
                                       .open = open_device,
                                       .read = read_device,
                                       .write = write_device,
                                       .fsync = flush_cache};
  /* In the foreground, with one thread. */
  char *fuse_arguments[] = {arguments[0], "-f", "-s", arguments[2]};
  return fuse_main(4, fuse_arguments, &operations, NULL);
}
