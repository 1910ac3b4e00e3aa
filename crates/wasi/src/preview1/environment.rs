//! The calls for arguments, variables, randomness and exit.

use super::{functions::WasiCall, memory::LinearMemory};
use crate::{Errno, Halt, Result, WasiHost, fs::STEP_BYTES};

impl<H: WasiHost> WasiCall<'_, H> {
    pub(super) async fn args_sizes_get(&mut self, count: u32, size: u32) -> Result<()> {
        put_sizes(&mut self.memory, &self.process.args, count, size)
    }

    pub(super) async fn args_get(&mut self, pointers: u32, buffer: u32) -> Result<()> {
        put_strings(&mut self.memory, &self.process.args, pointers, buffer)
    }

    pub(super) async fn environ_sizes_get(&mut self, count: u32, size: u32) -> Result<()> {
        put_sizes(&mut self.memory, &self.process.env, count, size)
    }

    pub(super) async fn environ_get(&mut self, pointers: u32, buffer: u32) -> Result<()> {
        put_strings(&mut self.memory, &self.process.env, pointers, buffer)
    }

    pub(super) async fn random_get(&mut self, buffer: u32, len: u32) -> Result<()> {
        for (index, step) in
            self.memory.bytes_mut((buffer, len))?.chunks_mut(STEP_BYTES).enumerate()
        {
            if index > 0 {
                self.host.checkpoint().await?;
            }
            self.host.random(step);
        }
        Ok(())
    }

    pub(super) async fn proc_exit(&mut self, code: u32) -> Result<()> {
        Err(Halt::Exited(code).into())
    }

    pub(super) async fn proc_raise(&mut self, _signal: u32) -> Result<()> {
        Err(Errno::Notsup.into())
    }

    pub(super) async fn sched_yield(&mut self) -> Result<()> {
        Ok(())
    }
}

fn put_sizes(memory: &mut LinearMemory, strings: &[String], count: u32, size: u32) -> Result<()> {
    memory.put_u32(count, strings.len() as u32)?;
    Ok(memory.put_u32(size, strings.iter().map(|string| string.len() as u32 + 1).sum())?)
}

fn put_strings(
    memory: &mut LinearMemory,
    strings: &[String],
    pointers: u32,
    buffer: u32,
) -> Result<()> {
    let mut pointer = pointers;
    let mut address = buffer;
    for string in strings {
        memory.put_u32(pointer, address)?;
        memory.put(address, &[string.as_bytes(), &[0]].concat())?;
        pointer = pointer.saturating_add(4);
        address = address.saturating_add(string.len() as u32 + 1);
    }
    Ok(())
}
