// A task in C, with no SDK. `module.h` is what wit-bindgen generates from sdk/wit/kiln.wit.

#include <stdlib.h>
#include <string.h>

#include "module.h"

enum { READ_BYTES = 256 << 10 };

static uint32_t update(uint32_t crc, const uint8_t *bytes, size_t len) {
  for (size_t i = 0; i < len; i++) {
    crc ^= bytes[i];
    for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1 ? 0xedb88320 : 0);
  }
  return crc;
}

// Kiln calls this once for each attempt. The module has one entrypoint, so it ignores the name.
bool exports_module_run(module_string_t *entrypoint, module_received_t *args, module_sent_t *result,
                        module_error_t *error) {
  *error = (module_error_t){0};
  // Handles travel in a table beside the value, so one blob can be found without decoding anything.
  if (args->objects.len != 1) {
    module_string_dup(&error->message, "crc32 takes one blob");
    return false;
  }
  kiln_task_host_object_t file = args->objects.ptr[0];
  uint64_t len_bytes = kiln_task_host_length(file.id, UINT64_MAX);

  uint32_t crc = ~0u;
  for (uint64_t start = 0; start < len_bytes; start += READ_BYTES) {
    module_list_list_u8_t pieces;
    if (!kiln_task_host_read(file.id, start, start + READ_BYTES, &pieces, &error->message)) {
      return false;
    }
    for (size_t i = 0; i < pieces.len; i++) crc = update(crc, pieces.ptr[i].ptr, pieces.ptr[i].len);
    module_list_list_u8_free(&pieces);
  }
  crc = ~crc;

  // A result is MessagePack, where 0xce leads an unsigned number of 32 bits.
  const uint8_t value[] = {0xce, crc >> 24, crc >> 16, crc >> 8, crc};
  uint8_t *copy = memcpy(malloc(sizeof value), value, sizeof value);
  *result = (module_sent_t){.value = {copy, sizeof value}};
  return true;
}
