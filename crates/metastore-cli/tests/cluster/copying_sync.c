// Keeps in $SYNCED_COPY_PATH the first sector of the last synced file whose path matches $SYNCED_PATTERN.
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_and_copy(long call_number, int descriptor) {
  char link_path[64], path[PATH_MAX] = "", sector[512];
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) > 0 && fnmatch(getenv("SYNCED_PATTERN"), path, 0) == 0) {
    int source = open(link_path, O_RDONLY), copy = open(getenv("SYNCED_COPY_PATH"), O_WRONLY | O_CREAT, 0600);
    ssize_t length = read(source, sector, sizeof sector);
    if (length < 0 || write(copy, sector, length) != length) abort();
    close(source);
    close(copy);
  }
  return syscall(call_number, descriptor);
}

int fsync(int descriptor) { return sync_and_copy(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_and_copy(SYS_fdatasync, descriptor); }
