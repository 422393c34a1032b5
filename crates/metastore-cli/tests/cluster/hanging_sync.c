// While the directory in HANGING_SYNC exists, each fdatasync creates `waiting` in it and does not return.
// It fails with EIO if that directory has `failing`.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char path[4096];
    snprintf(path, sizeof path, "%s/waiting", getenv("HANGING_SYNC"));
    mkdir(path, 0700);
    while (access(path, F_OK) == 0) usleep(1000);
    snprintf(path, sizeof path, "%s/failing", getenv("HANGING_SYNC"));
    if (access(path, F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
