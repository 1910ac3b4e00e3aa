//! Measures how much of the node's memory a host call's arguments take, once they are copied out of
//! the guest.
//!
//! That can be far more than the guest has, since all the strings of a list may point at the same bytes.

use super::wit;

pub(super) trait HeapSize {
    fn heap_bytes(&self) -> usize {
        0
    }
}

impl HeapSize for u32 {}
impl HeapSize for u64 {}

impl HeapSize for String {
    fn heap_bytes(&self) -> usize {
        self.len()
    }
}

impl HeapSize for Vec<u8> {
    fn heap_bytes(&self) -> usize {
        self.len()
    }
}

impl<T: HeapSize> HeapSize for Option<T> {
    fn heap_bytes(&self) -> usize {
        self.as_ref().map_or(0, T::heap_bytes)
    }
}

impl<T: HeapSize> HeapSize for Vec<T> {
    fn heap_bytes(&self) -> usize {
        size_of_val(self.as_slice()) + self.iter().map(T::heap_bytes).sum::<usize>()
    }
}

impl HeapSize for wit::Entry {
    fn heap_bytes(&self) -> usize {
        match &self.content {
            wit::Content::Symlink(target) => self.name.len() + target.len(),
            _ => self.name.len(),
        }
    }
}

impl HeapSize for wit::Child {
    fn heap_bytes(&self) -> usize {
        let wit::Sent { value, objects, tasks } = &self.args;
        let args_bytes = value.len() + objects.heap_bytes() + tasks.heap_bytes();
        args_bytes + self.entrypoint.len() + self.labels.heap_bytes() + size_of_val(&*self.reads)
    }
}
