// Fails each fsync of a writable file whose path matches the shell pattern in FAILING_SYNC, as on a full disk.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if ((fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY &&
        readlink(link, path, sizeof path - 1) > 0 && fnmatch(getenv("FAILING_SYNC"), path, 0) == 0) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_fsync, descriptor);
}
