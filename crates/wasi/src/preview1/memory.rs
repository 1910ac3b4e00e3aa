//! A guest's linear memory. Every address is checked here, and a bad one is `EFAULT`.

use crate::Errno;

/// The most buffers in one vectored call, which is Linux's `IOV_MAX`.
const MAX_VECTORS: u32 = 1024;
/// No valid path is this long. Checking first spares a scan of gigabytes for UTF-8.
const MAX_TEXT_BYTES: u32 = 4096;

pub(super) struct LinearMemory<'a>(pub(super) &'a mut [u8]);

/// An address and a length.
pub(super) type GuestSlice = (u32, u32);

impl LinearMemory<'_> {
    pub(super) fn bytes(&self, (address, len): GuestSlice) -> Result<&[u8], Errno> {
        self.0.get(address as usize..address as usize + len as usize).ok_or(Errno::Fault)
    }

    pub(super) fn bytes_mut(&mut self, (address, len): GuestSlice) -> Result<&mut [u8], Errno> {
        self.0.get_mut(address as usize..address as usize + len as usize).ok_or(Errno::Fault)
    }

    pub(super) fn path(&self, span: GuestSlice) -> Result<&str, Errno> {
        if span.1 > MAX_TEXT_BYTES {
            return Err(Errno::Nametoolong);
        }
        str::from_utf8(self.bytes(span)?).map_err(|_| Errno::Ilseq)
    }

    /// The buffers of a vectored read or write, all checked, and short enough to count in 32 bits.
    pub(super) fn vectors(&self, address: u32, count: u32) -> Result<Vec<GuestSlice>, Errno> {
        if count > MAX_VECTORS {
            return Err(Errno::Inval);
        }
        let mut total = 0u32;
        let vectors = self.bytes((address, count * 8))?.chunks(8).map(|vector| {
            let span = (u32::from_le_bytes(field(vector, 0)), u32::from_le_bytes(field(vector, 4)));
            total = total.checked_add(span.1).ok_or(Errno::Inval)?;
            self.bytes(span).map(|_| span)
        });
        vectors.collect()
    }

    pub(super) fn put(&mut self, address: u32, bytes: &[u8]) -> Result<(), Errno> {
        self.bytes_mut((address, bytes.len() as u32))?.copy_from_slice(bytes);
        Ok(())
    }

    pub(super) fn put_u32(&mut self, address: u32, value: u32) -> Result<(), Errno> {
        self.put(address, &value.to_le_bytes())
    }

    /// Writes a record. All of preview 1's can be laid out as 64-bit words, whose padding is zero.
    pub(super) fn put_words(&mut self, address: u32, words: &[u64]) -> Result<(), Errno> {
        let record = self.bytes_mut((address, 8 * words.len() as u32))?;
        for (bytes, word) in record.chunks_mut(8).zip(words) {
            bytes.copy_from_slice(&word.to_le_bytes());
        }
        Ok(())
    }
}

/// The bytes of a record's field.
pub(super) fn field<const N: usize>(record: &[u8], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| record[offset + index])
}
