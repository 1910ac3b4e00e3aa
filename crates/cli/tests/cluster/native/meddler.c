/* meddler N FAULT COMMAND...: runs the command, and interferes as it is about to make its Nth rename,
   link, new folder, removal or sync. FAULT is `kill`, `fail` for that call, `fill` for it and all later
   ones, or the path of a file to append to. It prints "meddled" if the command got that far. */
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define CATCH(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)

static struct sock_filter rules[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
#ifdef SYS_rename
    CATCH(SYS_rename), CATCH(SYS_unlink), CATCH(SYS_rmdir),
#endif
#ifdef SYS_renameat
    CATCH(SYS_renameat),
#endif
    CATCH(SYS_renameat2), CATCH(SYS_linkat), CATCH(SYS_mkdirat), CATCH(SYS_unlinkat),
    CATCH(SYS_fsync), CATCH(SYS_syncfs),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
};

int main(int count, char **args) {
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    int calls = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter);
    if (calls < 0) return perror("seccomp"), 126;
    int left = atoi(args[1]), status, child = fork(), file;
    if (!child) execv(args[3], args + 3), _exit(127);
    struct pollfd events[] = {{calls, POLLIN}, {syscall(SYS_pidfd_open, child, 0), POLLIN}};
    while (poll(events, 2, -1) < 0 || !events[1].revents) {
        struct seccomp_notif call = {0};
        char thread[64];
        if (ioctl(calls, SECCOMP_IOCTL_NOTIF_RECV, &call)) continue;
        struct seccomp_notif_resp answer = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        /* No power is lost here, and a busy disk takes long to sync. */
        if (call.data.nr == SYS_fsync || call.data.nr == SYS_syncfs) answer.flags = 0;
        sprintf(thread, "/proc/%d/task/%d", child, call.pid);
        if (!access(thread, F_OK) && (!--left || (left < 0 && !strcmp(args[2], "fill")))) {
            if (!left) puts("meddled");
            if (!strcmp(args[2], "kill")) {
                kill(child, SIGKILL);
                break;
            } else if (*args[2] != '/') {
                answer.flags = 0, answer.error = -ENOSPC;
            } else if ((file = open(args[2], O_WRONLY | O_APPEND)) >= 0) {
                dprintf(file, "mine: saved\n"), close(file), puts("saved");
            }
        }
        ioctl(calls, SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
    waitpid(child, &status, 0);
    return !WIFEXITED(status) || WEXITSTATUS(status);
}
