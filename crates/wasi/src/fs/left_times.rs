//! Lists the times of the files that a command leaves, and which of them are inputs that it wrote into.

use kiln_format::times::{LeftTime, UNDATED_NS};

use super::{FileSystem, FsNodeId, Pages, node::NameBinding};
use crate::{Halt, WasiHost};

/// Without real clocks, what is written is dated within this long after [`UNDATED_NS`].
const MADE_UP_SPAN_NS: u64 = 1_000_000_000;

/// Something in a command's result.
pub(super) struct Left {
    path: String,
    id: FsNodeId,
    is_edited: bool,
}

impl FileSystem {
    pub(crate) fn begin_listing_times(&mut self) {
        self.left = Some(Vec::new());
    }

    /// Whether all of a node belongs in a command's result. A new time counts only if times are listed,
    /// and never for a folder.
    pub(super) fn is_changed(&self, id: FsNodeId) -> bool {
        let is_dated = self.left.is_some() && self[id].modified_ns.is_some();
        self[id].is_written || is_dated && self.folder(id).is_err()
    }

    pub(super) fn note_left<'a>(
        &mut self,
        host: &mut impl WasiHost,
        (id, name): (FsNodeId, NameBinding),
        path: impl Iterator<Item = &'a str>,
    ) -> Result<(), Halt> {
        let is_edited =
            self.is_changed(id) && matches!(name, NameBinding::Stored(_) | NameBinding::Mounted(_));
        let Some(left) = &mut self.left else { return Ok(()) };
        let path = Vec::from_iter(path).join("/");
        self.account.charge(host, 3 * (size_of::<Left>() + path.len()) as u64)?;
        left.push(Left { path, id, is_edited });
        Ok(())
    }

    /// The rows of times, and the paths of the edited inputs. A NUL follows each.
    pub(crate) fn left_lists(&mut self, host: &mut impl WasiHost) -> Result<[Pages; 2], Halt> {
        let left = self.left.take().unwrap_or_default();
        let moments =
            LeftTime::of_moments(left.iter().filter_map(|it| self.written_ns(it.id)).collect());
        let (mut times, mut edited) = (Pages::default(), Pages::default());
        for Left { path, id, is_edited } in left {
            let source = self.first_path(id, None).unwrap_or_default();
            let time = match (self.written_ns(id), self[id].modified_ns) {
                (Some(time_ns), _) => moments[&time_ns],
                (None, Some(it)) => {
                    LeftTime::Set { time_ns: it.try_into().unwrap_or(i64::MAX), source: "" }
                }
                (None, None) => LeftTime::Set { time_ns: UNDATED_NS as i64, source: &source },
            };
            let row = time.row(&path) + "\0";
            self.account.charge(host, row.len() as u64)?;
            times.write(times.len(), row.as_bytes());
            if is_edited {
                edited.write(edited.len(), (path + "\0").as_bytes());
            }
        }
        Ok([times, edited])
    }

    /// A node's time, if that is a moment in the run.
    fn written_ns(&self, id: FsNodeId) -> Option<i64> {
        let is_made_up = |it: &u64| (UNDATED_NS + 1..UNDATED_NS + MADE_UP_SPAN_NS).contains(it);
        self[id]
            .modified_ns
            .filter(|it| !self[id].has_chosen_time || is_made_up(it))
            .map(|it| it as i64)
    }
}
