/* Preloaded into a node, this makes its fsyncs fail, hang or crawl while a file beside its `data` says so. */

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_marked(int fd, const char *mark) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    char *data = readlink(link, path, sizeof path - 64) > 0 ? strstr(path, "/data/") : NULL;
    return data && strcpy(data + 1, mark) && access(path, F_OK) == 0;
}

static int flush(long call, int fd) {
    while (is_marked(fd, "disk-hangs")) {
        usleep(50000);
    }
    if (is_marked(fd, "disk-is-slow")) {
        usleep(300000);
    }
    if (is_marked(fd, "disk-fails")) {
        errno = EIO;
        return -1;
    }
    return syscall(call, fd);
}

int fsync(int fd) { return flush(SYS_fsync, fd); }
int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
