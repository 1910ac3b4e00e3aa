// The Python module `_kiln`: the calls of sdk/wit/kiln.wit that the SDK uses.
// sdk/python/kiln/_host.pyi has their types.
//
// Whatever a call is given stays Python's, and whatever it returns is copied and freed.

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "module.h"

#define HOST(name) kiln_task_host_##name
#define CALL(name)                                           \
  static PyObject *make_##name(PyObject *args);              \
  static PyObject *call_##name(PyObject *, PyObject *args) { \
    note_backtrace();                                        \
    bool former = may_call_host;                             \
    may_call_host = false;                                   \
    PyObject *reply = make_##name(args);                     \
    may_call_host = former;                                  \
    return reply;                                            \
  }                                                          \
  static PyObject *make_##name(PyObject *args)
#define PARSE(...) \
  if (!PyArg_ParseTuple(args, __VA_ARGS__)) return NULL
// The two arguments that the formats `s#` and `y#` fill.
#define SPAN(list) &(list).ptr, (Py_ssize_t *)&(list).len
// Makes a Python list of `list`, by evaluating `item` with `it` pointing to each element.
#define LIST_OF(list, item)                                      \
  ({                                                             \
    PyObject *made = PyList_New((list).len);                     \
    for (size_t index = 0; made && index < (list).len; index++) { \
      auto it = &(list).ptr[index];                              \
      PyObject *one = (item);                                    \
      if (one) PyList_SET_ITEM(made, index, one);                \
      else Py_CLEAR(made);                                       \
    }                                                            \
    made;                                                        \
  })

// These are in backtrace.c.
extern bool may_call_host;
void note_backtrace(void);

static PyObject *DataError, *Refused;

static PyObject *text(module_string_t *string) {
  return PyUnicode_FromStringAndSize((char *)string->ptr, string->len);
}

static PyObject *bytes(module_list_u8_t *list) {
  return PyBytes_FromStringAndSize((char *)list->ptr, list->len);
}

static PyObject *raise(PyObject *type, PyObject *arguments) {
  if (arguments) PyErr_SetObject(type, arguments);
  Py_XDECREF(arguments);
  return NULL;
}

static PyObject *data_error(module_string_t *message) {
  raise(DataError, text(message));
  module_string_free(message);
  return NULL;
}

static PyObject *failure(HOST(failure_t) *from) {
  PyObject *backtrace = LIST_OF(from->backtrace, text(it));
  return Py_BuildValue("NNN", text(&from->code), text(&from->message), backtrace);
}

static PyObject *refused(HOST(failure_t) *error) {
  raise(Refused, failure(error));
  HOST(failure_free)(error);
  return NULL;
}

PyObject *from_received(HOST(received_t) *from) {
  PyObject *objects = LIST_OF(from->objects, Py_BuildValue("Ii", it->id, it->kind));
  PyObject *tasks = LIST_OF(from->tasks, PyLong_FromUnsignedLong(*it));
  return Py_BuildValue("NNN", bytes(&from->value), objects, tasks);
}

// The ids come as packed bytes, in which they already have the layout of a list.
int to_sent(PyObject *from, HOST(sent_t) *to) {
  if (!PyArg_Parse(from, "(y#y#y#)", SPAN(to->value), SPAN(to->objects), SPAN(to->tasks))) return 0;
  to->objects.len /= sizeof *to->objects.ptr;
  to->tasks.len /= sizeof *to->tasks.ptr;
  return 1;
}

static PyObject *content(HOST(content_t) *from) {
  if (from->tag == KILN_TASK_HOST_CONTENT_SYMLINK) {
    return Py_BuildValue("iN", from->tag, text(&from->val.symlink));
  }
  return Py_BuildValue("iI", from->tag, from->val.file);
}

static int to_entry(PyObject *from, HOST(entry_t) *to) {
  PyObject *value;
  if (!PyArg_Parse(from, "(s#(bO))", SPAN(to->name), &to->content.tag, &value)) return 0;
  if (to->content.tag == KILN_TASK_HOST_CONTENT_SYMLINK) {
    return PyArg_Parse(value, "s#", SPAN(to->content.val.symlink));
  }
  return PyArg_Parse(value, "I", &to->content.val.file);
}

static void free_pointee(void *pointer) { free(*(void **)pointer); }

#define SET_OPTION(field, from) \
  if (((field).is_some = (from) != Py_None)) (field).val = PyLong_AsUnsignedLongLongMask(from)

CALL(spawn) {
  HOST(child_t) child = {};
  PyObject *module = Py_None, *labels = NULL;
  PyObject *memory_bytes = Py_None, *time_ms = Py_None, *retries = Py_None, *cache = Py_None;
  PARSE("s#O&|OO!OOOO", SPAN(child.entrypoint), to_sent, &child.args, &module, &PyList_Type, &labels,
        &memory_bytes, &time_ms, &retries, &cache);
  SET_OPTION(child.module, module);
  SET_OPTION(child.memory_bytes, memory_bytes);
  SET_OPTION(child.time_ms, time_ms);
  SET_OPTION(child.retries, retries);
  SET_OPTION(child.cache, cache);
  if (PyErr_Occurred()) return NULL;
  size_t count = labels ? PyList_GET_SIZE(labels) : 0;
  [[gnu::cleanup(free_pointee)]] module_string_t *texts = calloc(count + 1, sizeof *texts);
  if (!texts) return PyErr_NoMemory();
  for (size_t index = 0; index < count; index++) {
    if (!PyArg_Parse(PyList_GET_ITEM(labels, index), "s#", SPAN(texts[index]))) return NULL;
  }
  child.labels = (module_list_string_t){texts, count};
  uint32_t task;
  HOST(failure_t) error;
  return HOST(spawn)(&child, &task, &error) ? PyLong_FromUnsignedLong(task) : refused(&error);
}

static PyObject *ended(HOST(ended_t) *from) {
  if (from->outcome.is_err) {
    return Py_BuildValue("ION", from->task, Py_None, failure(&from->outcome.val.err));
  }
  return Py_BuildValue("INO", from->task, from_received(&from->outcome.val.ok), Py_None);
}

CALL(wait) {
  PyObject *timeout;
  uint64_t timeout_ns;
  PARSE("O", &timeout);
  if (timeout != Py_None) {
    PARSE("K", &timeout_ns);
  }
  HOST(list_ended_t) ends;
  HOST(wait)(timeout == Py_None ? NULL : &timeout_ns, &ends);
  PyObject *list = LIST_OF(ends, ended(it));
  HOST(list_ended_free)(&ends);
  return list;
}

CALL(describe) {
  uint32_t object;
  PARSE("I", &object);
  module_string_t handle;
  HOST(describe)(object, &handle);
  PyObject *copy = text(&handle);
  module_string_free(&handle);
  return copy;
}

CALL(length) {
  uint32_t object;
  uint64_t at_most;
  PARSE("IK", &object, &at_most);
  return PyLong_FromUnsignedLongLong(HOST(length)(object, at_most));
}

CALL(read) {
  uint32_t blob;
  uint64_t start, end;
  PARSE("IKK", &blob, &start, &end);
  module_list_list_u8_t pieces;
  module_string_t error;
  if (!HOST(read)(blob, start, end, &pieces, &error)) return data_error(&error);
  PyObject *list = LIST_OF(pieces, bytes(it));
  module_list_list_u8_free(&pieces);
  return list;
}

CALL(lookup) {
  uint32_t tree;
  module_string_t path, error;
  PARSE("Is#", &tree, SPAN(path));
  HOST(option_content_t) found;
  if (!HOST(lookup)(tree, &path, &found, &error)) return data_error(&error);
  PyObject *copy = found.is_some ? content(&found.val) : Py_None;
  HOST(option_content_free)(&found);
  return copy;
}

CALL(entries) {
  uint32_t tree;
  module_string_t after, error;
  PARSE("Iz#", &tree, SPAN(after));
  HOST(list_entry_t) page;
  if (!HOST(entries)(tree, after.ptr ? &after : NULL, &page, &error)) return data_error(&error);
  PyObject *list = LIST_OF(page, Py_BuildValue("NN", text(&it->name), content(&it->content)));
  HOST(list_entry_free)(&page);
  return list;
}

// Returns the id that `call` puts in `id`, or raises the error that it puts in `error`.
#define RETURN_ID(call)  \
  uint32_t id;           \
  module_string_t error; \
  return (call) ? PyLong_FromUnsignedLong(id) : data_error(&error)
#define RETURN_NOTHING(call) \
  module_string_t error;     \
  return (call) ? Py_None : data_error(&error)

CALL(create) { RETURN_ID(HOST(create)(&id, &error)); }

CALL(write) {
  uint32_t writer;
  module_list_u8_t data;
  PARSE("Iy#", &writer, SPAN(data));
  RETURN_NOTHING(HOST(write)(writer, &data, &error));
}

CALL(finish) {
  uint32_t writer;
  PARSE("I", &writer);
  RETURN_ID(HOST(finish)(writer, &id, &error));
}

CALL(make_tree) {
  PyObject *list;
  PARSE("O!", &PyList_Type, &list);
  size_t count = PyList_GET_SIZE(list);
  [[gnu::cleanup(free_pointee)]] HOST(entry_t) *entries = calloc(count + 1, sizeof *entries);
  if (!entries) return PyErr_NoMemory();
  for (size_t index = 0; index < count; index++) {
    if (!to_entry(PyList_GET_ITEM(list, index), &entries[index])) return NULL;
  }
  RETURN_ID(HOST(make_tree)(&(HOST(list_entry_t)){entries, count}, &id, &error));
}

#define CALL_WITH_NAME_AND_OBJECT(name)                \
  CALL(name) {                                         \
    module_string_t path;                              \
    uint32_t object;                                   \
    PARSE("s#I", SPAN(path), &object);                 \
    RETURN_NOTHING(HOST(name)(&path, object, &error)); \
  }
CALL_WITH_NAME_AND_OBJECT(publish)
CALL_WITH_NAME_AND_OBJECT(mount)

#define CALL_WITH_PATH(name)                   \
  CALL(name) {                                 \
    module_string_t path;                      \
    PARSE("s#", SPAN(path));                   \
    RETURN_ID(HOST(name)(&path, &id, &error)); \
  }
CALL_WITH_PATH(store_file)
CALL_WITH_PATH(store_folder)

CALL(cancel) {
  uint32_t task;
  PARSE("I", &task);
  HOST(cancel)(task);
  Py_RETURN_NONE;
}

CALL(start_timer) {
  unsigned long long duration_ns;
  PARSE("K", &duration_ns);
  return PyLong_FromUnsignedLong(HOST(start_timer)(duration_ns));
}

CALL(monotonic_ns) { return PyLong_FromUnsignedLongLong(HOST(monotonic_ns)()); }

// This is in modes.c.
extern int mode_for_utime;

static PyObject *call_mode_for_utime(PyObject *, PyObject *args) {
  PARSE("i", &mode_for_utime);
  Py_RETURN_NONE;
}

#define METHOD(name) {#name, call_##name, METH_VARARGS}
static PyMethodDef methods[] = {
    METHOD(spawn),      METHOD(wait),         METHOD(cancel),      METHOD(describe),     METHOD(length),
    METHOD(read),       METHOD(lookup),       METHOD(entries),     METHOD(create),       METHOD(write),
    METHOD(finish),     METHOD(make_tree),    METHOD(publish),     METHOD(mount),        METHOD(store_file),
    METHOD(store_folder), METHOD(start_timer), METHOD(monotonic_ns), METHOD(mode_for_utime), {},
};

PyObject *init_kiln(void) {
  static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kiln", NULL, -1, methods};
  PyObject *module = PyModule_Create(&definition);
  DataError = PyErr_NewException("kiln.DataError", PyExc_OSError, NULL);
  Refused = PyErr_NewException("_kiln.Refused", NULL, NULL);
  if (!module || PyModule_AddObjectRef(module, "DataError", DataError) < 0) return NULL;
  return PyModule_AddObjectRef(module, "Refused", Refused) < 0 ? NULL : module;
}
