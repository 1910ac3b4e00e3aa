// `longjmp` needs WebAssembly's exceptions, which Kiln does not enable. The game's script
// interpreters use it only to recover from errors, so here such an error ends the program.
#pragma once

typedef int jmp_buf[1];
#define setjmp(buffer) 0
#define longjmp(buffer, value) __builtin_trap()
