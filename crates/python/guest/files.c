// Asks `allows` in sdk/python/kiln/_files.py before each look at a path. Every way that Python has to
// open a file, list a folder or test for either ends in one of these three calls.

#include <Python.h>
#include <wasi/api.h>

// `NEW_FOLDER` in _files.py.
static const int NEW_FOLDER = 1 << 4;
// The one folder that a task starts with, `/`.
static const __wasi_fd_t ROOT = 3;

// This is in modes.c.
__wasi_errno_t note_mode(__wasi_errno_t error, const __wasi_filestat_t *status);

// main.c sets this.
PyObject *allows;

static bool is_allowed(__wasi_fd_t folder, const char *path, int flags) {
  if (!allows || folder != ROOT) return true;
  // Python has released its lock for the call.
  PyGILState_STATE state = PyGILState_Ensure();
  PyObject *pending = PyErr_GetRaisedException();
  PyObject *answer = PyObject_CallFunction(allows, "Ni", PyUnicode_DecodeFSDefault(path), flags);
  if (!answer) Py_FatalError("Kiln could not check a path");
  PyErr_SetRaisedException(pending);
  PyGILState_Release(state);
  return answer == Py_True;
}

// The C library has one buffer for paths, which the looks that `allows` makes would overwrite.
#define OWN_COPY(path)                                           \
  char copy[PATH_MAX];                                           \
  if (strlen(path) >= PATH_MAX) return __WASI_ERRNO_NAMETOOLONG; \
  path = strcpy(copy, path)

// The linker sends every use of these three here.
typeof(__wasi_path_open) __real___wasi_path_open;
typeof(__wasi_path_filestat_get) __real___wasi_path_filestat_get;
typeof(__wasi_path_create_directory) __real___wasi_path_create_directory;

__wasi_errno_t __wrap___wasi_path_open(__wasi_fd_t folder, __wasi_lookupflags_t lookup, const char *path,
                                       __wasi_oflags_t flags, __wasi_rights_t rights, __wasi_rights_t inherited,
                                       __wasi_fdflags_t mode, __wasi_fd_t *opened) {
  OWN_COPY(path);
  if (!is_allowed(folder, path, flags)) return __WASI_ERRNO_ACCES;
  return __real___wasi_path_open(folder, lookup, path, flags, rights, inherited, mode, opened);
}

__wasi_errno_t __wrap___wasi_path_filestat_get(__wasi_fd_t folder, __wasi_lookupflags_t lookup, const char *path,
                                               __wasi_filestat_t *status) {
  OWN_COPY(path);
  if (!is_allowed(folder, path, 0)) return __WASI_ERRNO_ACCES;
  return note_mode(__real___wasi_path_filestat_get(folder, lookup, path, status), status);
}

__wasi_errno_t __wrap___wasi_path_create_directory(__wasi_fd_t folder, const char *path) {
  OWN_COPY(path);
  if (!is_allowed(folder, path, NEW_FOLDER)) return __WASI_ERRNO_ACCES;
  return __real___wasi_path_create_directory(folder, path);
}
