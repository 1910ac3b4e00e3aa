//! Compiles CPython into the cache. That takes minutes and uses few cores, so `cargo xtask test`
//! starts it long before the tests are built.

fn main() -> anyhow::Result<()> {
    kiln_python::cpython().map(drop)
}
