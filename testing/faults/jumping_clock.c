/* Preloaded into a node, this makes its wall clock jump by up to a week either way, every second. */

#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        now->tv_sec += ((now->tv_sec * 4 + getpid()) % 15 - 7) * 24 * 3600;
    }
    return result;
}
