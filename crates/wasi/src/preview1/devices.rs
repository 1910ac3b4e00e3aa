//! The usual devices. They are found only by their exact paths and are in no listing, so a program
//! that walks its root never reads `/dev/zero`, and one that makes a folder called `dev` keeps it.

use super::{
    descriptors::{Descriptor, DescriptorKind},
    functions::WasiCall,
    memory::GuestSlice,
};
use crate::{
    Errno, Error, Result, WasiHost,
    fs::{DEVICE_FOLDER, FinalSymlink, PathBase, ROOT, STEP_BYTES},
};

/// Preview 1's number for a character device.
pub(super) const DEVICE_TYPE: u64 = 2;

/// What is written to any of these is dropped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Device {
    Null,
    Zero,
    Random,
}

/// What a path in `/dev` stands for.
#[derive(Clone, Copy)]
pub(super) enum DevicePath {
    Device(Device),
    /// What this descriptor is open to.
    Standard(u32),
}

impl DevicePath {
    fn parse(path: &str) -> Option<Self> {
        Some(match path.trim_start_matches("./").strip_prefix("dev/")? {
            "null" => Self::Device(Device::Null),
            "zero" => Self::Device(Device::Zero),
            "random" | "urandom" => Self::Device(Device::Random),
            "stdin" => Self::Standard(0),
            "stdout" => Self::Standard(1),
            "stderr" => Self::Standard(2),
            _ => return None,
        })
    }

    /// Whether an argument ends in a device's path, as `--config=/dev/null` does.
    fn is_at_end_of(arg: &str) -> bool {
        arg.rfind("/dev/").is_some_and(|at| Self::parse(&arg[at + 1..]).is_some())
    }
}

impl<H: WasiHost> WasiCall<'_, H> {
    /// The device that a path names. A folder of the guest's own at `/dev` hides all but `null`,
    /// since the rest are names that it might give its files.
    pub(super) async fn device_at(
        &mut self,
        fd: u32,
        path: GuestSlice,
    ) -> Result<Option<DevicePath>> {
        let is_from_root = self.process.descriptors.base(fd, 0)?.folder == ROOT;
        let path = self.memory.path(path)?;
        let Some(device) = DevicePath::parse(path).filter(|_| is_from_root) else {
            return Ok(None);
        };
        let fs = &mut self.process.fs;
        let is_null = matches!(device, DevicePath::Device(Device::Null));
        if !is_null && fs.has_own_device_folder(self.host).await? {
            return Ok(None);
        }
        match fs.find(self.host, PathBase::ROOT, path, FinalSymlink::Keep).await {
            Ok(_) => Ok(None),
            Err(Error::Errno(_)) => Ok(Some(device)),
            Err(halt) => Err(halt),
        }
    }

    /// Clang asks about a file's folder before it opens the file. So `/dev` appears, as an ordinary
    /// empty folder, when a program whose arguments name a device first asks about it. Any other
    /// program means `dev` in its working folder, and must find that free.
    pub(super) async fn make_device_folder_if_at(
        &mut self,
        fd: u32,
        path: GuestSlice,
    ) -> Result<()> {
        let name = self.memory.path(path)?.trim_start_matches("./").trim_end_matches('/');
        if name == DEVICE_FOLDER
            && self.process.descriptors.base(fd, 0)?.folder == ROOT
            && self.process.args.iter().any(|arg| DevicePath::is_at_end_of(arg))
        {
            self.process.fs.make_device_folder(self.host).await?;
        }
        Ok(())
    }

    pub(super) fn open_device(&mut self, path: DevicePath) -> Result<u32> {
        let descriptor = match path {
            // A device has no node of its own, and the root's is never freed.
            DevicePath::Device(device) => Descriptor::new(ROOT, DescriptorKind::Device(device)),
            DevicePath::Standard(fd) => {
                let it = self.process.descriptors.get(fd)?;
                let target = match it.target {
                    DescriptorKind::Input { is_withheld } => DescriptorKind::Input { is_withheld },
                    DescriptorKind::Output => DescriptorKind::Output,
                    DescriptorKind::File => DescriptorKind::File,
                    DescriptorKind::Device(device) => DescriptorKind::Device(device),
                    DescriptorKind::Folder { .. } => return Err(Errno::Isdir.into()),
                };
                Descriptor { target, ..*it }
            }
        };
        self.process.open(self.host, descriptor)
    }

    pub(super) fn read_device(&mut self, device: Device, vectors: GuestSlice) -> Result<u32> {
        let spans = self.memory.vectors(vectors.0, vectors.1)?;
        // A short read is allowed, and bounds the time between checkpoints.
        let Some((buffer, len)) = spans.into_iter().find(|span| span.1 > 0) else { return Ok(0) };
        let bytes = self.memory.bytes_mut((buffer, len.min(STEP_BYTES as u32)))?;
        match device {
            Device::Null => return Ok(0),
            Device::Zero => bytes.fill(0),
            Device::Random => self.host.random(bytes),
        }
        Ok(bytes.len() as u32)
    }
}
