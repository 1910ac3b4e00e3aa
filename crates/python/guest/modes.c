// Gives files their modes, which WASI lacks. crates/wasi/src/preview1/stat.rs is the other end, and
// sdk/python/kiln/_linux.py makes `chmod` out of this.

#include <string.h>
#include <sys/stat.h>
#include <wasi/api.h>

// `MODE_OFFSET_BYTES` and `SETS_MODE` in stat.rs.
static const int MODE_OFFSET_BYTES = 2;
static const __wasi_fstflags_t SETS_MODE = 1 << 15;

static uint16_t last_mode;
int mode_for_utime = -1;

__wasi_errno_t note_mode(__wasi_errno_t error, const __wasi_filestat_t *status) {
  if (!error) memcpy(&last_mode, &status->filetype + MODE_OFFSET_BYTES, sizeof last_mode);
  return error;
}

static int with_mode(int failed, struct stat *status) {
  if (!failed) status->st_mode |= last_mode;
  return failed;
}

// The linker sends every use of these here.
typeof(stat) __real_stat, __real_lstat;
typeof(fstat) __real_fstat;
typeof(fstatat) __real_fstatat;
typeof(__wasi_fd_filestat_get) __real___wasi_fd_filestat_get;
typeof(__wasi_fd_filestat_set_times) __real___wasi_fd_filestat_set_times;
typeof(__wasi_path_filestat_set_times) __real___wasi_path_filestat_set_times;

int __wrap_stat(const char *path, struct stat *status) { return with_mode(__real_stat(path, status), status); }
int __wrap_lstat(const char *path, struct stat *status) { return with_mode(__real_lstat(path, status), status); }
int __wrap_fstat(int file, struct stat *status) { return with_mode(__real_fstat(file, status), status); }

int __wrap_fstatat(int folder, const char *path, struct stat *status, int flags) {
  return with_mode(__real_fstatat(folder, path, status, flags), status);
}

__wasi_errno_t __wrap___wasi_fd_filestat_get(__wasi_fd_t file, __wasi_filestat_t *status) {
  return note_mode(__real___wasi_fd_filestat_get(file, status), status);
}

__wasi_errno_t __wrap___wasi_fd_filestat_set_times(__wasi_fd_t file, __wasi_timestamp_t accessed,
                                                   __wasi_timestamp_t modified, __wasi_fstflags_t flags) {
  if (mode_for_utime >= 0) accessed = mode_for_utime, flags = SETS_MODE;
  return __real___wasi_fd_filestat_set_times(file, accessed, modified, flags);
}

__wasi_errno_t __wrap___wasi_path_filestat_set_times(__wasi_fd_t folder, __wasi_lookupflags_t lookup,
                                                     const char *path, __wasi_timestamp_t accessed,
                                                     __wasi_timestamp_t modified, __wasi_fstflags_t flags) {
  if (mode_for_utime >= 0) accessed = mode_for_utime, flags = SETS_MODE;
  return __real___wasi_path_filestat_set_times(folder, lookup, path, accessed, modified, flags);
}
