// Starts Python for the snapshot, and runs one task from it.

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "module.h"

// WASI's C library has this for snapshots, and no header declares it.
void __wasilibc_reset_preopens(void);

// These are in host.c.
PyObject *init_kiln(void);
PyObject *from_received(module_received_t *from);
int to_sent(PyObject *from, module_sent_t *to);

// This is in backtrace.c.
extern bool may_call_host;
// This is in files.c.
extern PyObject *allows;

static const char BOOT[] = {
#embed "boot.py" suffix(, 0)
};
static const unsigned char LIBRARY[] = {
#embed "library.bin"
};

// `run` in sdk/python/kiln/_main.py.
static PyObject *run;

static void check(PyStatus status) {
  if (PyStatus_Exception(status)) Py_ExitStatusException(status);
}

static PyObject *checked(PyObject *object) {
  if (!object) Py_FatalError("Kiln's own Python failed");
  return object;
}

// A task that put its objects in the gaps between the snapshot's would copy a page for each gap.
// So this takes every gap, first of C's allocator and then of Python's, which gets its arenas from C's.
static void fill_gaps(void) {
  char *end = sbrk(0);
  // The compiler would drop allocations that nothing uses.
  char *volatile taken;
  for (size_t size = 1 << 16; size >= 8; size /= 2) {
    while ((taken = malloc(size)) + size < end) {}
    free(taken);
  }
  for (size_t size = 512; size > 0; size -= 8) {
    while ((taken = PyObject_Malloc(size)) < end) {}
    PyObject_Free(taken);
  }
}

[[clang::export_name("wizer-initialize")]] void start(void) {
  PyPreConfig preconfig;
  PyPreConfig_InitIsolatedConfig(&preconfig);
  preconfig.utf8_mode = 1;
  check(Py_PreInitialize(&preconfig));
  PyImport_AppendInittab("_kiln", init_kiln);

  PyConfig config;
  PyConfig_InitIsolatedConfig(&config);
  // A set must have the same order in every attempt at a task, and in every task that is reused.
  config.use_hash_seed = 1;
  config.hash_seed = 0;
  config.site_import = 0;
  config.write_bytecode = 0;
  config.module_search_paths_set = 1;
  check(PyConfig_SetString(&config, &config.home, L"/python"));
  check(PyConfig_SetString(&config, &config.executable, L"/python/python"));
  // The second half of starting imports `encodings`, so our importer must be there by then.
  config._init_main = 0;
  check(Py_InitializeFromConfig(&config));
  PyObject *library = PyMemoryView_FromMemory((char *)LIBRARY, sizeof LIBRARY, PyBUF_READ);
  PyObject *boot = checked(Py_BuildValue("{sNss}", "LIBRARY", library, "__name__", "_kiln_boot"));
  PyObject *code = checked(Py_CompileString(BOOT, "/python/boot.py", Py_file_input));
  checked(PyEval_EvalCode(code, boot, boot));
  check(_Py_InitializeMain());

  run = checked(PyObject_CallNoArgs(PyDict_GetItemString(boot, "prepare")));
  allows = checked(PyObject_GetAttrString(checked(PyImport_ImportModule("kiln._files")), "allows"));
  // Counting a reference writes to its object, and each page that a task writes to is copied.
  PyObject *objects = checked(PyObject_CallNoArgs(PyDict_GetItemString(boot, "freeze")));
  for (Py_ssize_t index = 0; index < PyList_GET_SIZE(objects); index++) {
    PyList_GET_ITEM(objects, index)->ob_refcnt = _Py_IMMORTAL_REFCNT;
  }
  Py_DECREF(objects);
  fill_gaps();
  // The C library has found that there are no folders. It must look again in each task.
  __wasilibc_reset_preopens();
}

bool exports_module_run(module_string_t *entrypoint, module_received_t *args, module_sent_t *result,
                        module_error_t *error) {
  may_call_host = true;
  PyObject *outcome = checked(PyObject_CallFunction(
      run, "s#N", entrypoint->ptr, (Py_ssize_t)entrypoint->len, from_received(args)));
  PyObject *value = PyTuple_GET_ITEM(outcome, 0), *lines = PyTuple_GET_ITEM(outcome, 1);
  if (value != Py_None) {
    checked(to_sent(value, result) ? value : NULL);
    return true;
  }
  // The first line is the message, and the rest are the backtrace.
  size_t count = PyList_GET_SIZE(lines);
  module_string_t *texts = calloc(count, sizeof *texts);
  for (size_t index = 0; index < count; index++) {
    PyObject *line = PyList_GET_ITEM(lines, index);
    texts[index] = (module_string_t){(uint8_t *)PyBytes_AS_STRING(line), PyBytes_GET_SIZE(line)};
  }
  *error = (module_error_t){texts[0], {texts + 1, count - 1}};
  return false;
}

// The bindings would free what `exports_module_run` returned. That is Python's memory, and the
// instance is never called again.
[[clang::export_name("cabi_post_run")]] void __wasm_export_exports_module_run_post_return(uint8_t *) {}
