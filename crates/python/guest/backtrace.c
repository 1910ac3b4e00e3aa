// Keeps the host told of where the user's code is.
//
// A missing capability or an exceeded limit stops the interpreter at once, and the host can see only
// C's frames. So this gives it Python's beforehand: before each host call and each write, whenever
// memory grows, and now and then for the limit on time. It may run inside `malloc`, so it makes no object.

#define Py_BUILD_CORE
#include <Python.h>
#include <internal/pycore_frame.h>

#include "module.h"

// `MOUNT` in sdk/python/kiln/_watch.py.
static const char PROJECT[] = "/kiln-project/_/_/_/_/";
// About 20 ms of calls and of turns of loops.
static const unsigned SAMPLE_STEPS = 1 << 17;

// The host may be called only while a task's Python runs, and not from inside another host call.
bool may_call_host;
// cpython.sh has the interpreter count this down.
unsigned steps_to_sample = 1;

static char text[4096], sent[sizeof text];
static size_t length, sent_length;

static void add_byte(char byte) {
  if (length < sizeof text) text[length++] = byte;
}

static void add_name(PyObject *name, Py_ssize_t from) {
  for (Py_ssize_t index = from; index < PyUnicode_GET_LENGTH(name); index++) {
    Py_UCS4 code = PyUnicode_READ_CHAR(name, index);
    int more = (code >= 0x80) + (code >= 0x800) + (code >= 0x10000);
    add_byte(more ? 0xff80 >> more | code >> 6 * more : code);
    while (more--) add_byte(0x80 | (code >> 6 * more & 0x3f));
  }
}

static bool is_the_users(PyObject *file) {
  if (PyUnicode_GET_LENGTH(file) < (Py_ssize_t)sizeof PROJECT) return false;
  for (size_t index = 0; PROJECT[index]; index++) {
    if (PyUnicode_READ_CHAR(file, index) != (Py_UCS4)PROJECT[index]) return false;
  }
  return true;
}

void note_backtrace(void) {
  if (!may_call_host) return;
  length = 0;
  // During a write there is no current thread, since Python has released its lock.
  _PyInterpreterFrame *frame = PyInterpreterState_ThreadHead(PyInterpreterState_Main())->current_frame;
  for (; frame && length < sizeof text; frame = frame->previous) {
    if (_PyFrame_IsIncomplete(frame)) continue;
    PyCodeObject *code = _PyFrame_GetCode(frame);
    if (!is_the_users(code->co_filename)) continue;
    char line[32];
    snprintf(line, sizeof line, ":%d, in ", PyUnstable_InterpreterFrame_GetLine(frame));
    add_name(code->co_filename, strlen(PROJECT));
    for (char *it = line; *it; it++) add_byte(*it);
    add_name(code->co_name, 0);
    add_byte('\n');
  }
  // The SDK's own coroutines have none of the user's frames. The last place that had is the best guess.
  if (!length || (length == sent_length && !memcmp(text, sent, length))) return;
  memcpy(sent, text, sent_length = length);
  kiln_task_host_set_backtrace(&(module_list_u8_t){(uint8_t *)text, length});
}

void sample_backtrace(void) {
  steps_to_sample = SAMPLE_STEPS;
  note_backtrace();
}

// The linker sends every use of these two here.
void *__real_sbrk(intptr_t increment);
ssize_t __real_write(int descriptor, const void *bytes, size_t count);

void *__wrap_sbrk(intptr_t increment) {
  note_backtrace();
  return __real_sbrk(increment);
}

ssize_t __wrap_write(int descriptor, const void *bytes, size_t count) {
  note_backtrace();
  return __real_write(descriptor, bytes, count);
}
