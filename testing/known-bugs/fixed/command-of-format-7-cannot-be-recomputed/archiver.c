// A WASI command. It prints a mark, the time of its input if it has any argument, and enough noise to need a pack.

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) int name
WASI(args_sizes_get)(int *count, int *size);
WASI(path_filestat_get)(int fd, int flags, const char *path, int length, long long *stat);
WASI(fd_write)(int fd, const void *pieces, int count, int *written);

static unsigned long long out[6250];

void _start(void) {
    int count, size;
    long long stat[8];
    unsigned long long state = 0x9e3779b97f4a7c15;
    for (int at = 0; at < 6250; at++) {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        out[at] = state;
    }
    for (int at = 0; at < 11; at++) ((char *)out)[at] = "EVIHCRA EHT"[10 - at];
    if (args_sizes_get(&count, &size) || path_filestat_get(3, 0, "in/source", 9, stat)) __builtin_trap();
    if (count > 1) out[2] = stat[6];
    struct { void *start; int length; } piece = {out, sizeof out};
    fd_write(1, &piece, 1, &size);
}
