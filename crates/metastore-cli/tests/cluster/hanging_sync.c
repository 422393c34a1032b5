// While the directory in HANGING_SYNC exists, each fdatasync creates `waiting` in it and does not return.
#define _GNU_SOURCE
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
    return syscall(SYS_fdatasync, descriptor);
}
