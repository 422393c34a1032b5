// Fails each read of the byte at $BAD_OFFSET in the file with the inode number $BAD_INODE, like a bad sector.

#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    struct stat status;
    off64_t bad_offset = atoll(getenv("BAD_OFFSET"));
    if (offset <= bad_offset && bad_offset < offset + (off64_t)length && fstat(descriptor, &status) == 0 &&
        status.st_ino == strtoull(getenv("BAD_INODE"), NULL, 10)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
