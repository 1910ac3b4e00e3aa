;; The smallest module, written by hand against `sdk/wit/kiln.wit`. Its start function logs "started",
;; and its one entrypoint returns an empty value.
(component
  (import "kiln:task/host@0.2.0" (instance $host (export "log" (func (param "line" string)))))
  (type $kind' (enum "blob" "tree"))
  (export $kind "kind" (type $kind'))
  (type $object' (record (field "id" u32) (field "kind" $kind)))
  (export $object "object" (type $object'))
  (type $received' (record
    (field "value" (list u8)) (field "objects" (list $object)) (field "tasks" (list u32))))
  (export $received "received" (type $received'))
  (type $sent' (record
    (field "value" (list u8)) (field "objects" (list u32)) (field "tasks" (list u32))))
  (export $sent "sent" (type $sent'))
  (type $error' (record (field "message" string) (field "backtrace" (list string))))
  (export $error "error" (type $error'))

  (core module $storage (memory (export "memory") 1) (data (i32.const 0) "started"))
  (core instance $storage (instantiate $storage))
  (alias core export $storage "memory" (core memory $memory))
  (core func $log (canon lower (func $host "log") (memory $memory)))
  (core module $code
    (@custom "kiln.entrypoints" "{\"name\": \"tiny\", \"caps\": [\"log\"], \"time_ms\": 50}")
    (import "host" "log" (func $log (param i32 i32)))
    (func $start (call $log (i32.const 0) (i32.const 7)))
    (start $start)
    (func (export "realloc") (param i32 i32 i32 i32) (result i32) (i32.const 1024))
    (func (export "run") (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32) (i32.const 64)))
  (core instance $code (instantiate $code (with "host" (instance (export "log" (func $log))))))
  (func (export "run")
    (param "entrypoint" string) (param "args" $received) (result (result $sent (error $error)))
    (canon lift (core func $code "run") (memory $memory) (realloc (core func $code "realloc")))))
