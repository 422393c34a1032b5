// Stops the process once, before its first fsync, mkdir, rename or unlink whose description, such as
// "mkdir /data/nodes/shard-0-0", matches the shell pattern in STOPPING_CALL.
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void stop_at_match(const char *function, const char *path) {
    static int has_stopped;
    char description[8192];
    snprintf(description, sizeof description, "%s %s", function, path);
    if (!has_stopped && fnmatch(getenv("STOPPING_CALL"), description, 0) == 0) {
        has_stopped = 1;
        raise(SIGSTOP);
    }
}

int fsync(int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0) {
        stop_at_match("fsync", path);
    }
    return syscall(SYS_fsync, descriptor);
}

int mkdir(const char *path, mode_t mode) {
    stop_at_match("mkdir", path);
    return mkdirat(AT_FDCWD, path, mode);
}

int rename(const char *source, const char *destination) {
    stop_at_match("rename", source);
    return renameat(AT_FDCWD, source, AT_FDCWD, destination);
}

int unlink(const char *path) {
    stop_at_match("unlink", path);
    return unlinkat(AT_FDCWD, path, 0);
}
