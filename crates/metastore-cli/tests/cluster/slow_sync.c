// Each fdatasync takes 40 ms longer.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    usleep(40000);
    return syscall(SYS_fdatasync, descriptor);
}
