// Injects one fault at the file system call number FAULT_INDEX, from 1, on a path below FAULT_ROOT, and describes
// that call in the file FAULT_REPORT. With FAULT_KIND=eio the call fails. Otherwise the process is killed before
// it, and only the calls that change or sync a file count.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum Access { READS, WRITES };

// Returns whether the call must fail.
static int inject_fault(const char *function, const char *path, enum Access access) {
    static long call_count;
    const char *root = getenv("FAULT_ROOT");
    int is_error = strcmp(getenv("FAULT_KIND"), "eio") == 0;
    if (strncmp(path, root, strlen(root)) != 0 || (access == READS && !is_error) ||
        __atomic_add_fetch(&call_count, 1, __ATOMIC_SEQ_CST) != atol(getenv("FAULT_INDEX"))) {
        return 0;
    }
    int report = syscall(SYS_openat, AT_FDCWD, getenv("FAULT_REPORT"), O_WRONLY | O_CREAT, 0600);
    dprintf(report, "%s %s", function, path + strlen(root));
    close(report);
    if (!is_error) {
        raise(SIGKILL);
    }
    errno = EIO;
    return 1;
}

static int inject_descriptor_fault(const char *function, int descriptor, enum Access access) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && inject_fault(function, path, access);
}

#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
#define WRAP_PATH(name, access, parameters, ...) \
    int name parameters { return inject_fault(#name, path, access) ? -1 : CALL_NEXT(name, __VA_ARGS__); }
#define WRAP_DESCRIPTOR(type, name, access, parameters, ...) \
    type name parameters { return inject_descriptor_fault(#name, file, access) ? -1 : CALL_NEXT(name, __VA_ARGS__); }

WRAP_DESCRIPTOR(int, fsync, WRITES, (int file), file)
WRAP_DESCRIPTOR(int, fdatasync, WRITES, (int file), file)
WRAP_DESCRIPTOR(int, ftruncate64, WRITES, (int file, off64_t length), file, length)
WRAP_DESCRIPTOR(int, flock, READS, (int file, int operation), file, operation)
WRAP_DESCRIPTOR(int, unlinkat, WRITES, (int file, const char *name, int flags), file, name, flags)
WRAP_DESCRIPTOR(ssize_t, write, WRITES, (int file, const void *bytes, size_t count), file, bytes, count)
WRAP_DESCRIPTOR(ssize_t, read, READS, (int file, void *bytes, size_t count), file, bytes, count)
WRAP_DESCRIPTOR(ssize_t, pwrite64, WRITES, (int file, const void *bytes, size_t count, off64_t offset), file, bytes, count, offset)
WRAP_DESCRIPTOR(ssize_t, pread64, READS, (int file, void *bytes, size_t count, off64_t offset), file, bytes, count, offset)
WRAP_PATH(unlink, WRITES, (const char *path), path)
WRAP_PATH(mkdir, WRITES, (const char *path, mode_t mode), path, mode)
WRAP_PATH(rename, WRITES, (const char *path, const char *destination), path, destination)
WRAP_PATH(symlink, WRITES, (const char *target, const char *path), target, path)

int statx(int file, const char *path, int flags, unsigned mask, struct statx *status) {
    // After its first error, Rust's standard library probes the call with null pointers.
    const char *volatile name = path;
    int has_failed = name && (*name ? inject_fault("statx", name, READS) : inject_descriptor_fault("statx", file, READS));
    return has_failed ? -1 : syscall(SYS_statx, file, path, flags, mask, status);
}

DIR *opendir(const char *path) {
    return inject_fault("opendir", path, READS) ? NULL : CALL_NEXT(opendir, path);
}

struct dirent64 *readdir64(DIR *directory) {
    return inject_descriptor_fault("readdir", dirfd(directory), READS) ? NULL : CALL_NEXT(readdir64, directory);
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    return inject_fault("open", path, flags & O_CREAT ? WRITES : READS) ? -1 : CALL_NEXT(open64, path, flags, mode);
}
