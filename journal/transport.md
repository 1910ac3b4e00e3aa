# Transport

**Problem.** Leases and cancels must never queue behind gigabytes of packs, a node may talk to
hundreds of others within 30 MB, and a healed partition must be noticed in about a second.

## Options

Measured before anything was built: mutual TLS over loopback, a core a side.

| | TCP + rustls | tonic | quinn |
|---|---|---|---|
| Bulk, GB/s | 2.0 to 2.8 | 0.7 to 0.9 | 1.0 to 1.1 |
| Small call, median | 70 µs | 105 µs | 83 µs |
| KiB an idle connection | 10 | 29 to 41 | 39 |

Chosen: framed TCP with rustls. Its figures left out multiplexing, which `kiln-net` adds: one pooled
connection for each address and lane, and one for each stream. Lanes are separate connections on
separate runtimes, since priorities inside one TCP connection cannot overtake bytes already sent.

## As built

`cargo run --release -p kiln-net --example throughput`: one thread a side, on a shared 32-core machine
with a load of about 13, so trust the ratios. Each column is one run.

| | First version | Ed25519 and X25519 | Also, freed memory kept |
|---|---|---|---|
| Connect and call | 7.9 ms | 0.74 ms | 0.72 ms |
| 16-byte calls a second, 64 callers | 305,000 | 270,000 | 303,000 |
| 64 KiB replies, GB/s | 0.46 | 0.60 | 1.55 |
| 1 MiB replies, GB/s | 0.79 | 1.19 | 1.67 |
| 8 MiB replies, GB/s | 0.58 | 0.77 | 1.18 |

- **Wrong guess:** that the libraries' defaults were cheap. rcgen's keys and rustls's first key exchange
  with `ring` are both P-384, and a profile showed handshakes to be mostly its arithmetic.
  The keys cannot affect the bulk rows: the difference between the first two columns there is noise.
- Bulk replies were held back by page faults, as glibc gave each large buffer back to the kernel. The
  last column sets `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` high, to show that.
- Besides what TLS copies, a `Bytes` is copied once into its frame and once out. Removing those needs
  a body outside postcard, which was not tried.

TLS has since moved from ring to AWS-LC, and a call no longer waits for the listener's answer to the hello. The figures are in
[thousand](thousand.md#the-third-pass).

## Silence

After a partition TCP backs off, and a connection can stay mute long after the path is back. One
timeout cannot serve: short, it kills calls to a peer that is only busy; long, it slows recovery.
So a connection that owes an answer is pinged after 0.5 s, passed over for new calls after 1.25 s,
and closed after 5 s (bulk: 10 s). Calls that were given up on still count as owed, or callers with
short timeouts would reuse a dead connection for ever. A fresh SYN goes out every 0.5 s while
connecting. An idle connection sends nothing, and closes after five minutes.

Streams are not pinged. Their one user, the session, renews its lease anyway.

## Trust

See [trust.md](trust.md).
