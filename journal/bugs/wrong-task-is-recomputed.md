# The wrong task was run again for a lost result

**Found** independently, at 17a8669.

**How it showed.** A reused child had returned a blob that its parent wrote. The child was run again, the parent never was, and the job failed with
"every copy is lost".

**Cause.** The ledger kept the first task that it noted as the writer of some packs, and a reused task is only a guess.

**Fix.** A task's own report replaces the guess.

**Test.** `a_writers_own_report_outweighs_a_reused_result_in_its_packs` in `crates/ledger/src/tests/recompute.rs`. It was seen to fail without the
fix. The script and its control now hold.
