"""Farms of two shards that share no node, so that one can miss a revocation."""

from concurrent.futures import ThreadPoolExecutor

from .base import Inconclusive, say
from .farm import Farm, code_of, machines

SEVEN = r"""
#include <stdlib.h>
#include <string.h>
#include "module.h"
bool exports_module_run(module_string_t *entrypoint, module_received_t *args, module_sent_t *result, module_error_t *error) {
  *error = (module_error_t){0};
  *result = (module_sent_t){.value = {memcpy(malloc(1), "\x07", 1), 1}};
  return true;
}
"""


class TwoShardFarm(Farm):
    def set_up(self):
        """Returns each shard's nodes, the folder of a user, and jobs of hers that have given 7."""
        module = self.build_c(SEVEN, '{"name": "seven"}')
        self.up(machines("abcdef"), "--shards", 2, "--replicas", 3)
        self.must("cluster", "wait")
        zero, one = self.replicas()
        if set(zero) & set(one):
            raise Inconclusive("the shards share nodes")
        ada, module = self.user("ada"), self.must("put", module)["handle"]
        return zero, one, ada, [self.job(module, "seven", dir=ada) for _ in range(12)]

    def judge(self, jobs, revoked, control):
        """Joins the jobs with the credential in the folder `revoked`."""
        with ThreadPoolExecutor(12) as pool:
            answers = list(pool.map(lambda job: self.kiln("join", job, dir=revoked, timeout=15), jobs))
        codes = [code_of(out) or out.get("result") for _, out, _ in answers]
        say("the joins gave", codes)
        if 7 in codes:
            return 1, f"BUG: after the revocation was confirmed, the credential read the results of {codes.count(7)} jobs"
        if "revoked" not in codes and control:
            raise Inconclusive("nothing was refused as revoked")
        return 0, "HELD: the revoked credential got no answer"
