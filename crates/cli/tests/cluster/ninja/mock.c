/* Stands in for the program that it is named after. It sends nothing anywhere. */

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

/* Prints where it ran, and the time of a source that is not empty. */
static int compile(const char *path) {
    struct stat status;
    FILE *source = fopen(path, "r");
    if (!source || stat(path, &status)) return 1;
    printf("%s", getenv("KILN_CLUSTER") ? "here" : "cluster");
    if (fgetc(source) != EOF) printf(" %ld", (long)status.st_mtime);
    return 0;
}

int main(int count, char **args) {
    if (!strcmp(strrchr(args[0], '/'), "/cc")) return compile(args[1]);
    if (socket(AF_INET, SOCK_STREAM, 0) < 0) return 2;
    return count > 1 ? execv(args[1], args + 1) : 0;
}
