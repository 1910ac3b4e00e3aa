;; `memory.fill` and `memory.copy`, in pieces of 1 MiB. Wasmtime checks the epoch before each piece.
;;
;; Both do exactly what the instruction does. If a range is out of bounds, they leave all of it to
;; the instruction, which traps before it writes anything.
;;
;; Most calls are for a few bytes, and the instruction leaves the guest's code even for those. So up
;; to 32 bytes are moved here: all loads first, and the highest store before the others.
(module
  (memory 0)

  (func $fill (param $to i32) (param $byte i32) (param $len i32)
    (local $bytes v128)
    (if (i32.le_u (i32.sub (local.get $len) (i32.const 16)) (i32.const 16))
      (then
        (if (i32.le_u (local.get $to) (i32.const -64))
          (then
            (local.set $bytes (i8x16.splat (local.get $byte)))
            (v128.store (i32.sub (i32.add (local.get $to) (local.get $len)) (i32.const 16)) (local.get $bytes))
            (v128.store (local.get $to) (local.get $bytes))
            (return)))))
    (block $rest
      (br_if $rest (i32.le_u (local.get $len) (i32.const 0x100000)))
      (br_if $rest (i64.gt_u
        (i64.add (i64.extend_i32_u (local.get $to)) (i64.extend_i32_u (local.get $len)))
        (i64.shl (i64.extend_i32_u (memory.size)) (i64.const 16))))
      (loop $next
        (memory.fill (local.get $to) (local.get $byte) (i32.const 0x100000))
        (local.set $to (i32.add (local.get $to) (i32.const 0x100000)))
        (local.set $len (i32.sub (local.get $len) (i32.const 0x100000)))
        (br_if $next (i32.gt_u (local.get $len) (i32.const 0x100000)))))
    (memory.fill (local.get $to) (local.get $byte) (local.get $len)))

  (func $copy (param $to i32) (param $from i32) (param $len i32)
    (local $last i32)
    (block $long
      (br_if $long (i32.gt_u (local.get $len) (i32.const 32)))
      ;; Adding a length to a higher address could wrap round.
      (br_if $long (i32.gt_u (i32.or (local.get $to) (local.get $from)) (i32.const -64)))
      (if (i32.ge_u (local.get $len) (i32.const 16))
        (then
          (local.set $last (i32.sub (local.get $len) (i32.const 16)))
          (local.get $to)
          (v128.load (local.get $from))
          (v128.store (i32.add (local.get $to) (local.get $last)) (v128.load (i32.add (local.get $from) (local.get $last))))
          (v128.store)
          (return)))
      (if (i32.ge_u (local.get $len) (i32.const 8))
        (then
          (local.set $last (i32.sub (local.get $len) (i32.const 8)))
          (local.get $to)
          (i64.load (local.get $from))
          (i64.store (i32.add (local.get $to) (local.get $last)) (i64.load (i32.add (local.get $from) (local.get $last))))
          (i64.store)
          (return)))
      (if (i32.ge_u (local.get $len) (i32.const 4))
        (then
          (local.set $last (i32.sub (local.get $len) (i32.const 4)))
          (local.get $to)
          (i32.load (local.get $from))
          (i32.store (i32.add (local.get $to) (local.get $last)) (i32.load (i32.add (local.get $from) (local.get $last))))
          (i32.store)
          (return)))
      (if (i32.ge_u (local.get $len) (i32.const 2))
        (then
          (local.set $last (i32.sub (local.get $len) (i32.const 2)))
          (local.get $to)
          (i32.load16_u (local.get $from))
          (i32.store16 (i32.add (local.get $to) (local.get $last)) (i32.load16_u (i32.add (local.get $from) (local.get $last))))
          (i32.store16)
          (return)))
      (br_if $long (i32.eqz (local.get $len)))
      (i32.store8 (local.get $to) (i32.load8_u (local.get $from)))
      (return))
    (block $rest
      (br_if $rest (i32.le_u (local.get $len) (i32.const 0x100000)))
      (br_if $rest (i64.gt_u
        (i64.add
          (i64.extend_i32_u (select (local.get $to) (local.get $from) (i32.gt_u (local.get $to) (local.get $from))))
          (i64.extend_i32_u (local.get $len)))
        (i64.shl (i64.extend_i32_u (memory.size)) (i64.const 16))))
      ;; Where the ranges overlap, no piece may overwrite bytes that a later one must read.
      (if (i32.gt_u (local.get $to) (local.get $from))
        (then
          (loop $backwards
            (local.set $len (i32.sub (local.get $len) (i32.const 0x100000)))
            (memory.copy
              (i32.add (local.get $to) (local.get $len))
              (i32.add (local.get $from) (local.get $len))
              (i32.const 0x100000))
            (br_if $backwards (i32.gt_u (local.get $len) (i32.const 0x100000)))))
        (else
          (loop $forwards
            (memory.copy (local.get $to) (local.get $from) (i32.const 0x100000))
            (local.set $to (i32.add (local.get $to) (i32.const 0x100000)))
            (local.set $from (i32.add (local.get $from) (i32.const 0x100000)))
            (local.set $len (i32.sub (local.get $len) (i32.const 0x100000)))
            (br_if $forwards (i32.gt_u (local.get $len) (i32.const 0x100000)))))))
    (memory.copy (local.get $to) (local.get $from) (local.get $len))))
