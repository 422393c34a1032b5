/* An LD_PRELOAD library that moves the wall clock by a day, forward and back in turn, every 100 ms. */
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        time->tv_sec += time->tv_nsec / 100000000 % 2 == 0 ? 86400 : -86400;
    }
    return result;
}
