//! C works in a task as it does elsewhere.

use crate::{harness::Cluster, succeed};

const SOURCE: &str = r#"
#include <assert.h>
#include <stdlib.h>
#include "module.h"

bool exports_module_run(module_string_t *name, module_received_t *args, module_sent_t *result,
                        module_error_t *error) {
  int step = args->value.ptr[1];
  assert(step > 0);
  assert(strtold("2.5", NULL) == 2.5);
  for (int size = step; size <= 400; size += step) {
    char *volatile block = malloc(size << 20);
    block[0] = 1;
    free(block);
  }
  uint8_t *nil = malloc(1);
  *nil = 0xc0;
  *result = (module_sent_t){.value = {nil, 1}};
  return true;
}
"#;

fn built(cluster: &Cluster, folder: &str) -> String {
    let entrypoints = r#"{"name": "grow", "params": [{"name": "step", "shape": "u8"}]}"#;
    cluster.write(&format!("{folder}/entrypoints.json"), entrypoints);
    cluster.write(&format!("{folder}/grow.c"), SOURCE);
    let module = cluster.path(&format!("{folder}.wasm"));
    succeed(&mut cluster.command(&["build", &cluster.path(folder), "-o", &module]));
    module
}

#[test]
fn a_false_assertion_fails_the_task() {
    let cluster = Cluster::start();
    let [module, elsewhere] = ["here", "elsewhere"].map(|folder| built(&cluster, folder));
    cluster.kiln(&["run", &module, "grow", "0"]).fails("trap");
    assert!(std::fs::read(module).unwrap() == std::fs::read(elsewhere).unwrap());
}

#[test]
fn malloc_takes_about_what_it_is_asked_for() {
    let cluster = Cluster::start();
    cluster.kiln(&["run", &built(&cluster, "here"), "grow", "20"]).ok();
}
