#!/bin/sh
# Records the present format again: its schemas, its logs, the hashes of its source, a cluster and a backup.
# A format that released.txt lists is left as it is. CARGO names another command than `cargo`.
set -eu
cd "$(dirname "$0")/../../.."
KILN_BLESS=1 ${CARGO:-cargo} nextest run --workspace --no-fail-fast --lib --test formats \
    -E 'test(/^formats::/) | binary(=formats)'
crates/upgrade/recorded/make_cluster.py target/debug/kiln
crates/upgrade/recorded/make_backup.py target/debug/kiln
