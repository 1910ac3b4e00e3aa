/* Preloaded into a node, this makes its connections come from its own loopback address. Otherwise all
   would come from 127.0.0.1, and a relay could not tell whose bytes to hold back. */

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t length) {
    const char *own = getenv("KILN_FAULTS_ADDRESS");
    if (own && to.__sockaddr__->sa_family == AF_INET) {
        struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr.s_addr = inet_addr(own)};
        int yes = 1;
        setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &yes, sizeof yes);
        /* A connection that went ahead unbound would escape every cut. */
        if (bind(fd, (struct sockaddr *)&from, sizeof from) != 0) {
            return -1;
        }
    }
    return syscall(SYS_connect, fd, to.__sockaddr__, length);
}
