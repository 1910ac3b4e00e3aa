//! A compile that draws random bytes is told from one that only seeds its names.

use crate::Job;

tests![only_a_compile_that_draws_more_than_seeds_is_said_to];

/// Stands for a compiler with a plugin. The vDSO has a generator since Linux 6.11.
const DRAWER: &str = r#"
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char **words) {
    char bytes[64], how = *words[1];
    long len = atoi(words[2]);
    long (*draw)(void *, size_t, unsigned, void *, size_t) =
        dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY), "__vdso_getrandom");
    if (how == 'v' && draw) {
        unsigned state[16];
        draw(0, 0, 0, state, -1);
        return draw(bytes, len, 0, mmap(0, 4096, state[1], state[2], -1, 0), state[0]) != len;
    }
    if (how == 'c' || how == 'v') return getrandom(bytes, len, 0) != len;
    struct stat status;
    int file = open("/dev/urandom", O_RDONLY);
    if (how == 'e' && (fstat(file, &status) || !S_ISCHR(status.st_mode))) return 1;
    return read(file, bytes, len) != len || how == 't' && read(file, bytes, len) != len;
}"#;

async fn only_a_compile_that_draws_more_than_seeds_is_said_to() {
    let job = Job::start().await.files(&[("a.c", DRAWER), ("flags", "-Wl,--build-id=uuid")]);
    for (rest, has_drawn) in [
        ("-flto", false),
        ("@flags", true),
        ("; ./cc read 4; ./cc call 4; ./cc vdso 4", false),
        ("; ./cc read 16", true),
        ("; ./cc twice 8", true),
        ("; ./cc embed 4", true),
        ("; ./cc call 16", true),
        ("; ./cc vdso 32", true),
    ] {
        let output = job.program(&["sh", "-c", &format!("gcc a.c -o cc {rest}")]).succeed().await;
        assert_eq!(output.reached.has_drawn, has_drawn, "{rest}");
    }
}
